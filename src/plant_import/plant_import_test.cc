#include "plant_import/plant_import.h"

#include <gmock/gmock.h>

namespace twinwarp {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr const char* kObjects =
    "name,type,next,cycle_time\nin,source,weld,\nweld,station,out,90s\nout,"
    "sink,,\n";

std::vector<std::string> list_errors(const std::vector<TableFile>& files,
                                     const TableOptions& options = {}) {
  std::vector<std::string> messages;
  for (const TableError& error : import_plant(files, options).errors) {
    messages.push_back(error.message);
  }
  return messages;
}

json import_json(const std::vector<TableFile>& files) {
  EXPECT_THAT(list_errors(files), IsEmpty());
  return json::parse(import_plant(files, {}).plant_text);
}

std::string convert_to_text(std::string_view cell, CellType type,
                            std::string_view unit = "") {
  const auto value = convert_cell(cell, type, unit, {NumberFormat(), {}});
  return value.ok() ? value->dump() : "error";
}

TEST(PlantImportTest, ImportsThresholdsAndLocatesTheirErrors) {
  const std::string table = "Object,Bound,Part count\nweld,At most,0\n";
  EXPECT_EQ(import_json({{"o", kObjects}, {"t", table}})["thresholds"],
            json::parse(R"([{"object":"weld","part_count":{"at_most":0}}])"));
  EXPECT_THAT(
      list_errors({{"o", kObjects}, {"t", table + "shed,at least,1"}}),
      ElementsAre(testing::AllOf(HasSubstr("row 3"), HasSubstr("shed"))));
}

TEST(PlantImportTest, SpreadsheetExportEqualsCleanTable) {
  EXPECT_EQ(import_json({{"o",
                          "\xEF\xBB\xBFLine 1;;\r\n\r\n"
                          "Type;Object;Cycle Time [min];Successors;Notes\r\n"
                          "Source; in ;-;weld;\"a; b\"\r\n;;;;\r\n"
                          "STATION;weld;1,5;out\r\nSink;out"}}),
            import_json({{"o", kObjects}}));
}

TEST(PlantImportTest, MultilineCellIsRefusedOnlyIfItEnclosesRows) {
  const std::string text =
      "name,type,next,cycle_time,note\nin,source,weld,,\"new\n";
  EXPECT_EQ(
      import_json(
          {{"o",
            text +
                "tip,gun,hose,cable,cap\"\nweld,station,out,90s\nout,sink"}}),
      import_json({{"o", kObjects}}));
  EXPECT_THAT(
      list_errors({{"o", text + "weld,station,out,90s\nout,sink\nend\""}}),
      testing::Contains(HasSubstr("in row 2 encloses")));
}

TEST(PlantImportTest, UnitsMayBeInTheRowBelowTheHeader) {
  EXPECT_EQ(import_json({{"o",
                          "name,type,next,cycle_time\n,,,[min]\n"
                          "in,source,weld\nweld,station,out,1.5\nout,sink"}}),
            import_json({{"o", kObjects}}));
}

TEST(PlantImportTest, ConvertsDurations) {
  EXPECT_EQ(convert_to_text("uniform(48,54)", CellType::kDuration, "s"),
            "\"uniform 48s 54s\"");
  EXPECT_EQ(convert_to_text("triangular(40,50,80)", CellType::kDuration, "s"),
            "\"triangular 40s 50s 1m20s\"");
  EXPECT_EQ(convert_to_text("exponential(1,5)", CellType::kDuration, "s"),
            "\"exponential 1.5s\"");
  for (const char* cell : {"90", "90 s", "1m30s", "1.5 min", "1,5 Minutes",
                           "90 secs", "1.5 mins", "0.025 hrs", "0:01:30"}) {
    EXPECT_EQ(convert_to_text(cell, CellType::kDuration, "s"), "\"1m30s\"")
        << cell;
  }
  EXPECT_EQ(
      convert_to_text("Uniform(1,5 min; 2 h)", CellType::kDuration, "min"),
      "\"uniform 1m30s 2h\"");
  for (const char* cell :
       {"90", "1:30", "-5s", "5 kg", "uniform 5s", "1,234 s"}) {
    EXPECT_EQ(convert_to_text(cell, CellType::kDuration), "error") << cell;
  }
}

TEST(PlantImportTest, ConvertsOtherCells) {
  EXPECT_EQ(convert_to_text("8", CellType::kFraction, "%"), "0.08");
  EXPECT_EQ(convert_to_text("2500", CellType::kMeters, "mm"), "2.5");
  EXPECT_EQ(convert_to_text("2", CellType::kMeters, "yd"), "error");
  EXPECT_EQ(convert_to_text("a=0,5, b=50%", CellType::kWeights),
            R"({"a":0.5,"b":0.5})");
  EXPECT_EQ(convert_to_text("Sat - Mon, Wednesday", CellType::kDays),
            R"(["sat","sun","mon","wed"])");
  EXPECT_EQ(convert_to_text("2:30:00 PM", CellType::kTimeOfDay), "\"14:30\"");
  EXPECT_EQ(convert_to_text("24.12.2027", CellType::kDate), "\"2027-12-24\"");
  EXPECT_EQ(convert_to_text("007", CellType::kText), "\"007\"");
}

TEST(PlantImportTest, LinksWithSharesRouteByPercentage) {
  const json plant = import_json(
      {{"l", "from,to,share\nin,a,70%\nin,\"b,1\",30%"},
       {"o", "name,type,interval\nin,source,1m\na,sink\n\"b,1\",sink"}});

  EXPECT_EQ(plant["objects"][0], json::parse(R"({"name": "in", "type": "source",
      "interval": "1m", "next": ["a", "b,1"], "routing": "percentage",
      "shares": {"a": 0.7, "b,1": 0.3}})"));
}

TEST(PlantImportTest, ListsEachErrorOnceWithItsCell) {
  EXPECT_THAT(
      list_errors({{"o",
                    "name,type,next,cycle_time,capacity,mtfb\n"
                    "in,source,weld\nweld,station,q,soon\nq,buffer,ot,,-1\n"
                    "seal,station,out\nout,snk\n"},
                   {"s", "name,object,kind\nf,wld,fault\ng,weld,\n"},
                   {"l", "from,to\nweld,x\n"},
                   {"c", "object,from,to,time\nweld,red,blue,5s\n"},
                   {"k", "color,weight\nred,1\nred,2\n"},
                   {"h", "start,end,time zone\n6:00,25:00,Mars\n"}}),
      ElementsAre(StartsWith("c: row 2, column C (to)"),
                  StartsWith("h: row 2, column B (end)"),
                  StartsWith("h: row 2, column C (time zone)"),
                  StartsWith("k: row 3, column A (color)"),
                  StartsWith("l: row 2, column B (to)"),
                  StartsWith("o: row 1, column F (mtfb)"),
                  StartsWith("o: row 3, column D (cycle_time): \"soon\""),
                  StartsWith("o: row 4, column C (next)"),
                  StartsWith("o: row 4, column E (capacity): -1"),
                  StartsWith("o: row 5, column D (cycle_time): is required"),
                  StartsWith("o: row 6, column B (type)"),
                  StartsWith("s: row 2, column B (object)"),
                  StartsWith("s: row 3, column C (kind): is required")));
}

TEST(PlantImportTest, UnknownColumnMustBeIgnoredExplicitly) {
  const std::vector<TableFile> files = {
      {"o", kObjects}, {"s", "name,object,kind,Vendor\nf,weld,fault,X"}};

  EXPECT_THAT(list_errors(files), ElementsAre(HasSubstr("--ignore-column")));
  EXPECT_THAT(list_errors(files, {.ignored_columns = {"vendor"}}), IsEmpty());
}

TEST(PlantImportTest, RejectsFilesThatAreNoTable) {
  EXPECT_THAT(
      list_errors({{"a", "x,y\n1,2"}, {"b", "name,type\n\xFF"}}),
      ElementsAre(HasSubstr("objects (name, type)"), HasSubstr("UTF-8")));
}

TEST(PlantImportTest, AmbiguousDurationsAreErrors) {
  for (const char* cell :
       {"normal 5 1 min", "triangular 2 4 10 min", "Uniform(1,5; 2 h)",
        "48 54 s", "90 120", "50s 60s", "50s 1m", "1 0:00:55"}) {
    EXPECT_EQ(convert_to_text(cell, CellType::kDuration, "s"), "error") << cell;
  }
  EXPECT_EQ(convert_to_text("uniform 48 54 sec", CellType::kDuration, "s"),
            "\"uniform 48s 54s\"");
  for (const char* cell : {"1 h 30 m", "5 400 s"}) {
    EXPECT_EQ(convert_to_text(cell, CellType::kDuration), "\"1h30m\"") << cell;
  }
}

TEST(PlantImportTest, OffsetsAreNotConvertedToUtc) {
  EXPECT_EQ(convert_to_text("06:00+01:00", CellType::kTimeOfDay), "error");
  EXPECT_EQ(convert_to_text("2027-12-24T00:00:00+01:00", CellType::kDate),
            "\"2027-12-24\"");
}

TEST(PlantImportTest, TotalRowIsNoVariant) {
  const std::string table = "variant,share\nsedan,70%\nsuv,30%\nTotal,";

  EXPECT_EQ(import_json({{"o", kObjects}, {"v", table + "100%"}})["variants"],
            json::parse(R"({"sedan": 0.7, "suv": 0.3})"));
  EXPECT_THAT(list_errors({{"o", kObjects}, {"v", table + "20%"}}),
              ElementsAre(StartsWith("v: row 4, column A")));
}

TEST(PlantImportTest, PercentagesDoNotMixWithWeightsAboveOne) {
  EXPECT_THAT(
      list_errors({{"o", kObjects}, {"c", "color,share\na,45%\nb,35\nc,20%"}}),
      ElementsAre(StartsWith("c: row 3, column B")));
  EXPECT_EQ(convert_to_text("a=45%; b=55", CellType::kWeights), "error");
}

TEST(PlantImportTest, EachSuccessorNeedsAShareIfOneHasIt) {
  EXPECT_THAT(
      list_errors({{"l", "from,to,share\nin,a,\nin,b,5%"},
                   {"o", "name,type,interval\nin,source,1m\na,sink\nb,sink"}}),
      ElementsAre(StartsWith("l: row 2, column C")));
  EXPECT_THAT(
      list_errors({{"o",
                    "name,type,interval,next,routing,shares\n"
                    "in,source,1m,a;b,percentage,b=5%\na,sink\nb,sink"}}),
      ElementsAre(StartsWith("o: row 2, column F")));
}

TEST(PlantImportTest, ShiftCellsThatMayBeMergedAreErrors) {
  const auto list_shift_errors = [](const std::string& rows) {
    return list_errors(
        {{"o", kObjects},
         {"s",
          "kind,days,start,end,zone\nshift,Mon-Fri,6:00,14:00,UTC\n" + rows}});
  };

  EXPECT_THAT(list_shift_errors(",,14:00,22:00"),
              ElementsAre(StartsWith("s: row 3, column B")));
  EXPECT_THAT(list_shift_errors("break,,9:00,9:15\n,Mon-Fri,12:00,12:30"),
              ElementsAre(StartsWith("s: row 4, column A")));
  EXPECT_THAT(list_shift_errors("break,,9:00,9:15\nshift,Sat,6:00,12:00"),
              ElementsAre(StartsWith("s: row 3, column B")));
  EXPECT_THAT(list_shift_errors(",Mon-Fri,14:00,22:00\nbreak,,9:00,9:15"),
              IsEmpty());
  for (const char* rows :
       {"shift,-,14:00,22:00", "break,,9:00,9:15\n-,Mon-Fri,14:00,22:00",
        "break,,9:00,9:15\n,Mon-Fri,22:00,6:00",
        "break,Mon-Fri,9:00,9:15\n,Sat,6:00,12:00",
        "shift,Sat,6:00,12:00\nbreak,-,9:00,9:15",
        "shift,Sat,6:00,12:00\nbreak,,13:00,13:15"}) {
    EXPECT_THAT(list_shift_errors(rows), IsEmpty()) << rows;
  }
}

TEST(PlantImportTest, ReadsTheModeOfASensor) {
  const json plant = import_json(
      {{"o", kObjects},
       {"s", "name,object,kind,mode\ndone,weld,cycle_complete,Level"}});

  EXPECT_EQ(plant["sensors"][0].value("mode", ""), "level");
}

TEST(PlantImportTest, DurationsMayHaveAThousandsSeparator) {
  for (const auto& [cell, expected] : {std::pair("28 800 s", "8h"),
                                       {"86 400 s", "24h"},
                                       {"10 000 s", "10000s"},
                                       {"12 500 ms", "12.5s"},
                                       {"1 200 300 ms", "1200.3s"}}) {
    EXPECT_EQ(convert_to_text(cell, CellType::kDuration),
              convert_to_text(expected, CellType::kDuration));
  }
}

TEST(PlantImportTest, ReportsASecondSpellingOfTheImplicitCalendar) {
  EXPECT_THAT(list_errors({{"o", kObjects},
                           {"s",
                            "calendar,start,end,time_zone\n,06:00,14:00,UTC\n"
                            "Default,14:00,22:00,UTC"}}),
              ElementsAre(HasSubstr("another spelling of \"default\"")));
}

TEST(PlantImportTest, ReportsAnAreaThatDiffersInRepeatedSpaces) {
  EXPECT_THAT(list_errors({{"o",
                            "name,type,next,cycle_time,area\nin,source,weld\n"
                            "weld,station,out,9s,Body Shop\n"
                            "out,sink,,,Body  Shop"}}),
              ElementsAre(HasSubstr("another spelling of \"Body Shop\"")));
}

TEST(PlantImportTest, ReportsASecondSpellingOfAnAreaOrACalendar) {
  const auto list_area_errors = [](const std::string& area) {
    return list_errors({{"o",
                         "name,type,next,cycle_time,area\nin,source,weld\n"
                         "weld,station,out,9s,T\u00FCr\nout,sink,,," +
                             area}});
  };
  for (const char* const area :
       {"T\u00DCR", "Tu\u0308r", "\uFF34\u00FCr", "T\u00FCr."}) {
    EXPECT_THAT(list_area_errors(area),
                ElementsAre(HasSubstr("another spelling of \"T\u00FCr\"")));
  }
  EXPECT_THAT(list_area_errors("T\u00FCr"), IsEmpty());
  EXPECT_THAT(list_area_errors("Tur"), IsEmpty());
  EXPECT_THAT(
      list_errors({{"o", kObjects},
                   {"s",
                    "calendar,start,end,time_zone\nweek,06:00,14:00,UTC\n"
                    "Week,14:00,22:00,UTC"}}),
      ElementsAre(HasSubstr("another spelling of \"week\"")));
}

TEST(PlantImportTest, TableAboveAnotherIsNoTitle) {
  const std::string colors = "color,weight\nwhite,1\n";
  const std::string variants = "variant,weight\nsedan,1\n";

  EXPECT_THAT(
      list_errors({{"o", kObjects}, {"m", colors + "\n" + variants}}),
      ElementsAre(HasSubstr("row 1 is a header of colors, and row 4 one of")));
  EXPECT_THAT(list_errors({{"o", kObjects}, {"m", variants + colors}}),
              testing::Not(IsEmpty()));
}

TEST(PlantImportTest, UnknownTableAboveAnotherIsNoTitle) {
  const auto list_title_errors = [](const std::string& title) {
    return list_errors({{"o", title + kObjects}});
  };

  for (const char* table :
       {"Plant 1\nhue,weight\nwhite,1\n\n", "\nTag,Anlass\n24.12.2027,Eve\n",
        "Plant 1\nPause,Beginn,Dauer\nLunch,12:00,30\n"}) {
    EXPECT_THAT(list_title_errors(table),
                ElementsAre(HasSubstr("row 2 looks like the header")));
  }
  for (const char* title :
       {"Plant,Dresden\nDate,2027-01-10\n", "Plant:,Body,Hall\nBy:,Kim,IE\n",
        "#hue,weight\nwhite,1\n", "Body shop\nGeneral,,,Times\n"}) {
    EXPECT_THAT(list_title_errors(title), IsEmpty());
  }
}

}  // namespace
}  // namespace twinwarp
