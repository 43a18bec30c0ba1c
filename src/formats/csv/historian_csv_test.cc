#include <gmock/gmock.h>
#include <re2/re2.h>

#include "formats/readings_file.h"
#include "formats/test_plant.h"

namespace twinwarp {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

class HistorianCsvTest : public testing::Test {
 public:
  HistorianCsvTest() {
    EXPECT_TRUE(absl::LoadTimeZone("Europe/Berlin",
                                   &options.time_format.zone.emplace()));
  }

  // Returns the readings, or the error. Times count from 07:00 in Berlin on
  // 2027-01-07, and "$N" stands for N seconds after it.
  std::vector<std::string> parse_text(std::string text) {
    constexpr Time kOrigin = 1799301600 * kSecond;
    RE2::GlobalReplace(&text, R"(\$(\d))", "2027-01-07 07:00:0\\1");
    const auto file = parse_plant_readings(text, get_test_plant(), options);
    if (!file.ok()) return {std::string(file.status().message())};
    ignored_counts = file->ignored.get_counts_by_rule();
    warnings = file->warnings;
    std::vector<std::string> lines;
    for (const Reading& reading : file->readings) {
      lines.push_back(format_reading(reading, kOrigin));
    }
    return lines;
  }

  ReadingsFileOptions options;
  IgnoredCounts::CountsByRule ignored_counts;
  std::vector<std::string> warnings;
};

TEST_F(HistorianCsvTest, ReadsEachLayoutAlike) {
  for (const std::string text :
       {"time,sensor,value\n2027-01-07T06:00:00.5Z,a,1234.5\n$1,weld.b,\n",
        "\xEF\xBB\xBFReport;;\r\n\r\nTag Name;Timestamp;Value;Quality\r\n"
        "weld.b;07.01.2027 07:00:01;7;Bad\r\n;;;\r\n"
        "a;07.01.2027 07:00:00,500;1.234,5;192\r\n",
        "Date\tTime\ta [kA]\tweld.b\n7-Jan-27\t7:00:00.5 AM\t1,234.5\t\n"
        "7-Jan-27\t7:00:01 AM\t\tI/O Timeout",
        "timestamp_ms,TagName,Wert\n1799301600500,a,1234.5\n"
        "1799301601000,weld.b,#NV",
        "Date,Time,Millitm,a,weld.b,weld.b Quality\n"
        "2027-01-07,07:00:00,500,1234.5,,\n2027-01-07,07:00:01,0,,3,Bad",
        "time (UTC),station,tag,value\n2027-01-07 06:00:00.5,x,a,1234.5\n"
        "2027-01-07 06:00:01,weld,b,NaN"}) {
    EXPECT_THAT(parse_text(text),
                ElementsAre("a@500=1234.5", "weld.b@1000=null"))
        << text;
  }
}

TEST_F(HistorianCsvTest, ParsesNumericTimesWithoutRounding) {
  TimeFormat format = options.time_format;
  format.unit = "ns";
  EXPECT_EQ(parse_csv_time("1799301600123456789", format).value(),
            1799301600123456789);
  format.unit = "s";
  EXPECT_EQ(parse_csv_time("1799301600,123456789", format).value(),
            1799301600123456789);
  format.unit = "excel";
  EXPECT_EQ(parse_csv_time("46394.2916666667", format).value(),
            1799301600 * kSecond);
}

TEST_F(HistorianCsvTest, AmbiguityIsAnErrorThatNamesTheRow) {
  const std::pair<std::string, std::string> cases[] = {
      {"2027-10-31 02:30:00;1", "occurs twice"},
      {"2027-03-28 02:30:00;1", "does not exist"},
      {"1/7/2027 06:00;1", "--date-order"},
      {"1799301600;1", "--time-unit"},
      {"$0;1.234", "--decimal-separator"},
      {"$0;-9007199254740993", "exactly"}};
  for (const auto& [row, expected] : cases) {
    EXPECT_THAT(
        parse_text("time;a\n" + row),
        ElementsAre(AllOf(HasSubstr("row 2, column"), HasSubstr(expected))));
  }
  options.time_format.zone.reset();
  EXPECT_THAT(parse_text("time,a\n$0,1"),
              ElementsAre(HasSubstr("--time-zone")));
}

TEST_F(HistorianCsvTest, ValuesOfOneInstantKeepTheOrderOfASortedFile) {
  EXPECT_THAT(parse_text("time,a\n$0,1\n$0,1\n$0,2\n$0,1\n$1,3"),
              ElementsAre("a@0=1", "a@0#1=2", "a@0#2=1", "a@1000=3"));
  EXPECT_THAT(parse_text("time,a\n$1,3\n$0,1\n$0,2"),
              ElementsAre(HasSubstr("row 4: row 3 has another value")));
}

TEST_F(HistorianCsvTest, CountsTitlesUnitsAndComments) {
  EXPECT_THAT(parse_text("Export\ntime,a,Remarks\n,m3/h,\n$1,1,checked"),
              ElementsAre("a@1000=1"));
  EXPECT_THAT(ignored_counts, ElementsAre(Pair("row of units", 1),
                                          Pair("title or repeated header", 1),
                                          Pair("unused column Remarks", 1)));
}

TEST_F(HistorianCsvTest, TagMapRenamesAndIgnoresInAnyCase) {
  const std::string text = "time,PLC.I,PLC.U\n$1,1,2";

  options.tag_map = create_tag_map("PLC.I,a");
  EXPECT_THAT(parse_text(text), ElementsAre(HasSubstr("column C (PLC.U)")));
  options.tag_map = create_tag_map("PLC.I,a\nplc.*,");
  EXPECT_THAT(parse_text(text), ElementsAre("a@1000=1"));
  EXPECT_THAT(ignored_counts, ElementsAre(Pair("tag map row plc.*", 1)));
  options.tag_map = create_tag_map("PLC1.Current,a\n*,");
  EXPECT_THAT(
      parse_text("time,tag,value\n$0,PLC1.CURRENT,7.5\n$1,PLC1.Current,7.6"),
      ElementsAre("a@0=7.5", "a@1000=7.6"));
  EXPECT_FALSE(TagMap::parse_csv("tag,sensor\nI,a\nI,b").ok());
}

TEST_F(HistorianCsvTest, TagMapMatchesEitherEncodingOfAccentsAndSpaces) {
  options.tag_map =
      create_tag_map("PLC\u00A0Sto\u0308rung,a\nT\u00FCr,weld.b\n*,");

  EXPECT_THAT(parse_text("time,PLC St\u00F6rung,Tu\u0308r\n$0,1,2"),
              ElementsAre("a@0=1", "weld.b@0=2"));
}

TEST_F(HistorianCsvTest, JsonLinesMayHaveASpaceAfterTheDate) {
  EXPECT_THAT(parse_text(R"({"sensor": "a", "time": "$1+01:00", "value": 2})"),
              ElementsAre("a@1000=2"));
}

TEST_F(HistorianCsvTest, ReadsQualityUnderEachCommonHeader) {
  for (const std::string name : {"Quality", "DataQuality", "OPCQuality",
                                 "StatusCode", "Status", "Data Quality"}) {
    EXPECT_THAT(parse_text("[Data]\nTagname,TimeStamp,Value," + name +
                           "\nweld.current,$0,7.5,Good\nweld.running,$1,0,Bad"),
                ElementsAre("weld.current@0=7.5", "weld.running@1000=null"))
        << name;
  }
}

TEST_F(HistorianCsvTest, AmbiguousQualityNeedsAnotherRowOrAnOption) {
  const std::string header = "Time,Tag,Value,Quality\n";

  EXPECT_THAT(parse_text(header + "$0,a,7.5,1"),
              ElementsAre(HasSubstr("--quality-codes")));
  EXPECT_THAT(parse_text(header + "$0,a,1,0\n$1,a,2,192"),
              ElementsAre("a@0=null", "a@1000=2"));
  EXPECT_THAT(parse_text(header + "$0,a,1,0\n$1,a,2,0x80310000"),
              ElementsAre("a@0=1", "a@1000=null"));
  options.fields.quality_codes = QualityCodes::parse_text("1").value();
  EXPECT_THAT(parse_text(header + "$0,a,7.5,1\n$1,a,2,0"),
              ElementsAre("a@0=7.5", "a@1000=null"));
}

TEST_F(HistorianCsvTest, EveryQualityColumnApplies) {
  EXPECT_THAT(parse_text("time,tag,value,Quality,Questionable,Status\n$0,a,1,"
                         "Good,False,ERROR\n"
                         "$1,a,2,Good,True,OK\n$2,a,3,Good,False,BadTimeout"),
              ElementsAre("a@0=1", "a@1000=null", "a@2000=null"));
}

TEST_F(HistorianCsvTest, TwoDifferentTimesAreAnErrorUntilOneIsNamed) {
  const std::string text = "Timestamp,Time,tag,value\n$0,$3,a,1";

  EXPECT_THAT(parse_text(text), ElementsAre(HasSubstr("--time-field")));
  options.fields.time = "Time";
  EXPECT_THAT(parse_text(text), ElementsAre("a@3000=1"));
}

TEST_F(HistorianCsvTest, OtherColumnsAreIgnoredAndCounted) {
  for (const std::string name : {"shift", "order", "operator", "status"}) {
    for (const std::string cells :
         {"A\n$1,a,2,B", "24\n$1,a,2,24", "$3\n$1,a,2,$4", "OK\n$1,a,2,NOK"}) {
      EXPECT_THAT(
          parse_text(fmt::format("time,tag,value,{}\n$0,a,1,{}", name, cells)),
          ElementsAre("a@0=1", "a@1000=2"));
      EXPECT_THAT(ignored_counts,
                  ElementsAre(Pair("unused column " + name, 2)));
    }
  }
  EXPECT_THAT(parse_text(",time,tag,value,unit\n0,$0,a,1,kA\n1,$1,a,2,kA"),
              ElementsAre("a@0=1", "a@1000=2"));
}

TEST_F(HistorianCsvTest, WildcardDoesNotHideTheQualityOfAWideTable) {
  options.tag_map = create_tag_map("a,a\n*,");

  EXPECT_THAT(parse_text("time,a,Quality\n$0,1,Bad"), ElementsAre("a@0=null"));
  EXPECT_THAT(parse_text("time,a,a.Status\n$0,1,Bad"), ElementsAre("a@0=null"));
}

TEST_F(HistorianCsvTest, TwoSeriesDoNotShareASensor) {
  const std::string text =
      "time,device,tag,value\n$0,booth,Temperature,21\n$1,oven,Temperature,180";

  EXPECT_THAT(parse_text(text), ElementsAre(HasSubstr("would merge")));
  EXPECT_THAT(parse_text("time,location,a\n$0,booth,21\n$1,oven,180"),
              ElementsAre(HasSubstr("would merge")));
  EXPECT_THAT(parse_text("time,a (C),a (F)\n$0,0,32"),
              ElementsAre(HasSubstr("column B has the same sensor")));
  options.tag_map = create_tag_map("oven/Temperature,Temperature\nbooth/*,");
  EXPECT_THAT(parse_text(text), ElementsAre("Temperature@1000=180"));
}

TEST_F(HistorianCsvTest, UserNamesTheColumns) {
  options.fields = {
      .time = "Wann", .tags = {"Wo", "Was"}, .value = "Zahl", .quality = "G"};
  EXPECT_THAT(
      parse_text("Was,Wo,Zahl,G,Wann\nb,weld,1,Good,$0\nb,weld,2,Bad,$1"),
      ElementsAre("weld.b@0=1", "weld.b@1000=null"));
  options.fields = {.quality = "Missing"};
  EXPECT_THAT(parse_text("time,a\n$0,1"),
              ElementsAre(HasSubstr("no column \"Missing\"")));
  options.fields = {};
  options.column_names = {"tag", "time", "value", "quality"};
  EXPECT_THAT(parse_text("a;$0;1\na;$1;2;Bad"),
              ElementsAre("a@0=1", "a@1000=null"));
}

TEST_F(HistorianCsvTest, ReadsCommonSpellingsOfValues) {
  EXPECT_THAT(parse_text("time;tag;value\n"
                         "$0;a;[-11059] No Good Data For Calculation\n"
                         "$1;a;Doubtful\n$2;weld.running;-1\n"
                         "$3;weld.running;WAHR\n$4;seal.body;007\n$5;a;-1"),
              ElementsAre("a@0=null", "a@1000=null", "weld.running@2000=true",
                          "weld.running@3000=true", "seal.body@4000=\"007\"",
                          "a@5000=-1"));
}

TEST_F(HistorianCsvTest, ReadsUnitsAndStateNamesButConvertsNoUnit) {
  EXPECT_THAT(parse_text("time,a,weld.b,weld.running,weld.fault\n"
                         "$0,7.5 kA,45%,Stopped,OK"),
              ElementsAre("a@0=7.5", "weld.b@0=45", "weld.fault@0=false",
                          "weld.running@0=false"));
  EXPECT_THAT(parse_text("time,a\n$0,7.5 kA\n$1,900 A"),
              ElementsAre(HasSubstr("units are not converted")));
  EXPECT_THAT(parse_text("time,a\n$0,950\n$1,1.20 K"),
              ElementsAre(HasSubstr("multiplier")));
  EXPECT_THAT(parse_text("time,seal.body\n$0,1.23E+16"),
              ElementsAre(HasSubstr("has rounded")));
}

TEST_F(HistorianCsvTest, TakesTheZoneFromTheCellOrTheHeader) {
  for (const std::string text :
       {"time,a\n20270107T060000Z,1", "time,a\n2027-01-07 06:00:00 +0000 UTC,1",
        "time,a\n2027-01-07T01:00-05:00[America/New_York],1",
        "Time (UTC-05:00),a\n2027-01-07 01:00:00,1",
        "Time (Asia/Tokyo),a\n2027-01-07 15:00:00,1"}) {
    EXPECT_THAT(parse_text(text), ElementsAre("a@0=1")) << text;
  }
}

TEST_F(HistorianCsvTest, MtconnectConditionIsAFaultWhileAnyCodeIsActive) {
  EXPECT_THAT(
      parse_text("$0|weld.fault|Fault|1|||JAM\n$1|weld.fault|Fault|2|||\n"
                 "$2|weld.fault|Normal|1|||\n$3|weld.fault|Normal||||"),
      ElementsAre("weld.fault@0=true", "weld.fault@1000=true",
                  "weld.fault@2000=true", "weld.fault@3000=false"));
}

TEST_F(HistorianCsvTest, ReadsWinccLogToTheMillisecond) {
  EXPECT_THAT(
      parse_text(R"("VarName";"TimeString";"VarValue";"Validity";"Time_ms"
"a";"07.01.2027 07:00:00";7,5;1;46394291669,5602
"a";"07.01.2027 07:00:01";0;2;46394291678,2407
"$RT_OFF$";"07.01.2027 07:00:01";0;2;46394291678,2407
"$RT_COUNT$";3)"),
      ElementsAre("a@250=7.5", "a@1000=null"));
  EXPECT_EQ(ignored_counts["WinCC runtime marker"], 2);
}

TEST_F(HistorianCsvTest, ReadsWonderwareHistoryWithOrWithoutOpcQuality) {
  for (const std::string text :
       {"DateTime,TagName,Value,vValue,Quality,QualityDetail,OPCQuality\n"
        "$0,a,7.5,7.5,133,192,192\n$1,a,7.6,7.6,0,192,192\n$2,a,NULL,NULL,1,24,"
        "24",
        "DateTime,TagName,Value,Quality,QualityDetail\n"
        "$0,a,7.5,133,192\n$1,a,7.6,0,192\n$2,a,0,1,24"}) {
    EXPECT_THAT(parse_text(text),
                ElementsAre("a@0=7.5", "a@1000=7.6", "a@2000=null"));
  }
}

TEST_F(HistorianCsvTest, ReadsInfluxTablesWithTheirQuality) {
  EXPECT_THAT(parse_text(R"(#group,false,false,true,true,false,false,true,true
#datatype,string,long,dateTime:RFC3339,dateTime:RFC3339,dateTime:RFC3339,double,string,string
#default,_result,,,,,,,
,result,table,_start,_stop,_time,_value,_field,_measurement
,,0,$0,$9,$0,7.5,current,weld
,,0,$0,$9,$1,7.5,current,weld

#datatype,string,long,string,string,dateTime:RFC3339,string
,result,table,_field,_measurement,_time,_value
,,1,Quality,weld,$1,StatusBadTimeout)"),
              ElementsAre("weld.current@0=7.5", "weld.current@1000=null"));
}

TEST_F(HistorianCsvTest, ReadsMtconnectLogWithOrWithoutHeader) {
  options.tag_map = create_tag_map("parts,seal.count\n*,");
  const std::string log =
      "$0|parts|4\n$1|alarm|Warning|17|||DOOR OPEN\n$2|parts|5";

  for (const std::string& text : {log, "time|tag|value\n" + log}) {
    EXPECT_THAT(parse_text(text),
                ElementsAre("seal.count@0=4", "seal.count@2000=5"));
    EXPECT_THAT(ignored_counts, ElementsAre(Pair("tag map row *", 1)));
  }
  EXPECT_THAT(parse_text("$0|mode|AUTO|parts|UNAVAILABLE"),
              ElementsAre("seal.count@0=null"));
  EXPECT_THAT(parse_text("$0|parts|0|Bad"),
              ElementsAre(HasSubstr("--columns")));
}

TEST_F(HistorianCsvTest, ChangedHeaderFailsTheWholeFile) {
  options.handle_invalid_row = [](const std::string&) {};
  options.tag_map = create_tag_map("a,a\nb,weld.b\n*,");

  EXPECT_THAT(parse_text("time,a,b\n$0,7,300\ntime,b,a\n$1,301,8"),
              ElementsAre(HasSubstr("row 3, column B")));
  EXPECT_THAT(parse_text("time,tag,value\n$0,a,7\ntag,time,value\na,$1,8"),
              ElementsAre(HasSubstr("row 3, column A")));
  EXPECT_THAT(parse_text("time,a\n$0,7\nDate,2027-01-07\nTime,A\n$1,8"),
              ElementsAre("a@0=7", "a@1000=8"));
}

TEST_F(HistorianCsvTest, TypeRowMayPrecedeOrFollowTheHeader) {
  options.tag_map = create_tag_map("I,a\n*,");

  for (const std::string header :
       {"DateTime,Float\ntime,I", "time,I\nDateTime,Float"}) {
    EXPECT_THAT(parse_text(header + "\n$0,7"), ElementsAre("a@0=7"));
  }
}

TEST_F(HistorianCsvTest, OnlyADeclaredDateOrderAppliesToDatesWithPoints) {
  EXPECT_THAT(parse_text("time,a\n07.01.2027 07:00,1\n1/13/2027 07:00,2"),
              ElementsAre("a@0=1", "a@518400000=2"));
  options.time_format.date_order = "mdy";
  EXPECT_THAT(parse_text("time,a\n01.07.2027 07:00,1"), ElementsAre("a@0=1"));
}

TEST_F(HistorianCsvTest, RepeatedQualityColumnBelongsToThePrecedingTag) {
  EXPECT_THAT(parse_text("time,a,Quality,weld.b,Quality\n$0,1,Good,2,Bad"),
              ElementsAre("a@0=1", "weld.b@0=null"));
  EXPECT_THAT(parse_text("time,Quality,a,Quality,weld.b\n$0,Good,1,Bad,2"),
              ElementsAre(HasSubstr("row 1, column B")));
}

TEST_F(HistorianCsvTest, TimeColumnsOfSeveralTagsMustAgree) {
  options.tag_map = create_tag_map("a,a\nb,weld.b\n*,");

  for (const std::string name : {"time", "Time.1", "b Time"}) {
    const std::string header = "time,a," + name + ",b\n";
    EXPECT_THAT(parse_text(header + "$0,1,$1,2"),
                ElementsAre(HasSubstr("row 2, column C")));
    EXPECT_THAT(parse_text(header + "$0,1,$0,2"),
                ElementsAre("a@0=1", "weld.b@0=2"));
  }
}

TEST_F(HistorianCsvTest, OnlyNumericSensorsDecideTheDecimalSeparator) {
  options.tag_map = create_tag_map("Program,");

  for (const std::string text :
       {"time;tag;value\n$0;Program;2.1\n$1;a;7,500",
        "time;seal.body;a\n$0;2.1;7,500",
        "time\ttag\tvalue\n$0\tProgram\t2,1\n$1\ta\t7.500",
        "_time;_value;_field;_measurement\n$0;2.1;Program;m\n$1;7,500;a;m"}) {
    EXPECT_THAT(parse_text(text), ElementsAre(HasSubstr("--decimal-separator")))
        << text;
  }
}

TEST_F(HistorianCsvTest, StatusWithOpcDaCodesMustBeNamedOrIgnored) {
  const std::string text = "time,tag,value,status\n$0,a,1,192\n$1,a,2,24";

  EXPECT_THAT(parse_text(text), ElementsAre(HasSubstr("row 3, column D")));
  options.fields = {.quality = "status"};
  EXPECT_THAT(parse_text(text), ElementsAre("a@0=1", "a@1000=null"));
  options.fields = {.ignored = {"status"}};
  EXPECT_THAT(parse_text(text), ElementsAre("a@0=1", "a@1000=2"));
}

TEST_F(HistorianCsvTest, ReadsWonderwareStringTags) {
  EXPECT_THAT(parse_text("DateTime,TagName,Value,vValue\n$0,seal.body,NULL,V1\n"
                         "$1,seal.body,,V2\n$2,a,NULL,NULL"),
              ElementsAre("seal.body@0=\"V1\"", "seal.body@1000=\"V2\"",
                          "a@2000=null"));
}

TEST_F(HistorianCsvTest, EmptyIdRegisterIsNotBadQuality) {
  EXPECT_THAT(parse_text("time,tag,value,quality\n$0,seal.body,n/a\n"
                         "$1,seal.body,,Good\n$2,seal.body,I/O Timeout\n"
                         "$3,seal.body,,Bad"),
              ElementsAre("seal.body@0=\"n/a\"", "seal.body@1000=\"\"",
                          "seal.body@2000=null", "seal.body@3000=null"));
  EXPECT_THAT(parse_text("$0|seal.body|UNAVAILABLE"),
              ElementsAre("seal.body@0=null"));
}

TEST_F(HistorianCsvTest, FaultTextNoneNeedsAGoodQuality) {
  EXPECT_THAT(parse_text("time,tag,value,quality\n$0,weld.fault,None,Good"),
              ElementsAre("weld.fault@0=false"));
  EXPECT_THAT(parse_text("time,tag,value\n$0,weld.fault,None"),
              ElementsAre(HasSubstr("row 2, column C")));
}

TEST_F(HistorianCsvTest, InfluxQualityMayBeATagOrLackAValue) {
  const std::string header = "_time,_value,_field,_measurement,sensor";

  EXPECT_THAT(parse_text(header + ",Quality\n$0,0,value,opcua,a,Bad\n"
                                  "$0,5,value,opcua,a,Good"),
              ElementsAre("a@0=5", "a@0#1=null"));
  EXPECT_THAT(parse_text(header + "\n$0,Good,Quality,opcua,a\n"
                                  "$1,Bad,Quality,opcua,a\n$0,5,value,opcua,a"),
              ElementsAre("a@0=5", "a@1000=null"));
}

TEST_F(HistorianCsvTest, MtconnectConditionsApplyInTimeOrder) {
  EXPECT_THAT(parse_text("$2|weld.fault|FAULT|B|||\n$0|weld.fault|FAULT|A|||\n"
                         "$1|weld.fault|NORMAL|A|||"),
              ElementsAre("weld.fault@0=true", "weld.fault@1000=false",
                          "weld.fault@2000=true"));
}

TEST_F(HistorianCsvTest, MtconnectPairsAreNotLostAfterALevelOrAMessage) {
  options.tag_map = create_tag_map("alarm,weld.fault\n*,");

  EXPECT_THAT(parse_text("$0|mode|NORMAL|alarm|0"),
              ElementsAre("weld.fault@0=0"));
  EXPECT_THAT(parse_text("$0|alarm|1\r\n\r\n$1|message|E17|Closed|alarm|0"),
              ElementsAre(HasSubstr("row 3, column E")));
  EXPECT_THAT(parse_text("$0|alarm|0|message|E17|Closed"),
              ElementsAre("weld.fault@0=0"));
}

TEST_F(HistorianCsvTest, MtconnectTextMayContainQuotationMarks) {
  for (const std::string text :
       {R"(Door "A" is open)", R"("A" is open)", R"("A)", R"("A|B")"}) {
    EXPECT_THAT(parse_text("$0|weld.fault|FAULT|E17|1||" + text +
                           "\n$1|\"weld.fault\"|NORMAL||||"),
                ElementsAre("weld.fault@0=true", "weld.fault@1000=false"));
  }
}

TEST_F(HistorianCsvTest, SqlNullWithoutAQualityIsABadIdReading) {
  EXPECT_THAT(parse_text("time,tag,value\n$0,seal.body,NULL"),
              ElementsAre("seal.body@0=null"));
}

TEST_F(HistorianCsvTest, OtherColumnsMayEndWithTime) {
  options.tag_map = create_tag_map("a,a\nCycle,a\n*,");

  for (const std::string text :
       {"time,Cycle,Cycle Time\n$0,1,55.5\n$1,,NULL",
        "time,tag,value,order,order_time\n$0,a,1,A,$1"}) {
    EXPECT_THAT(parse_text(text), ElementsAre("a@0=1")) << text;
  }
  EXPECT_THAT(parse_text("time (s),a,a time (s)\n1799301600,1,1799301601"),
              ElementsAre(HasSubstr("row 2, column C")));
  options.fields = {.time = "time"};
  EXPECT_THAT(parse_text("time,time2,tag,value\n$0,$1,a,1"),
              ElementsAre("a@0=1"));
}

TEST_F(HistorianCsvTest, RepeatedStatusIsAmbiguousOnlyWithABadQuality) {
  const std::string text =
      "time,a,weld.b,Status,weld.current,Status\n$0,1,,RUN,3,";

  EXPECT_THAT(parse_text(text + "RUN"),
              ElementsAre("a@0=1", "weld.current@0=3"));
  EXPECT_THAT(parse_text(text + "BadTimeout"),
              ElementsAre(HasSubstr("row 2, column F")));
}

TEST_F(HistorianCsvTest, DottedDatesMayShowAnotherOrderThanTheDeclaredOne) {
  options.time_format.date_order = "mdy";

  EXPECT_THAT(parse_text("time,a\n07.01.2027 07:00,1\n13.01.2027 07:00,2"),
              ElementsAre("a@0=1", "a@518400000=2"));
}

TEST_F(HistorianCsvTest, UnavailableReaderHasBadQuality) {
  EXPECT_THAT(parse_text("time,seal.body\n$0,unavailable"),
              ElementsAre("seal.body@0=null"));
}

TEST_F(HistorianCsvTest, EmptyInfluxIdNeedsAGoodQualityField) {
  const std::string header = "_time,_value,_field,_measurement";

  for (const char* rows : {"\n$0,,body,seal", ",Quality\n$0,,body,seal,Good",
                           "\n$0,,body,seal\n$0,,Quality,seal"}) {
    EXPECT_THAT(parse_text(header + rows), ElementsAre("seal.body@0=null"));
  }
  EXPECT_THAT(parse_text(header + "\n$0,,body,seal\n$0,Good,Quality,seal"),
              ElementsAre("seal.body@0=\"\""));
}

TEST_F(HistorianCsvTest, IgnoredTagsMayConfirmADecimalSeparator) {
  options.tag_map = create_tag_map("x,");

  for (const char* rows :
       {"$0;x;2,5\n$0;a;7,125", "$0;x;2.5\n$0;a;7.125\n$1;x;2.6"}) {
    EXPECT_THAT(parse_text(std::string("time;tag;value\n") + rows),
                ElementsAre("a@0=7.125"));
  }
}

TEST_F(HistorianCsvTest, OtherFaultValuesShowTheMeaningOfNone) {
  const std::string text = "time,weld.fault\n$0,None\n$1,";

  EXPECT_THAT(parse_text(text + "0"),
              ElementsAre("weld.fault@0=null", "weld.fault@1000=0"));
  EXPECT_THAT(parse_text(text + "Alarm"),
              ElementsAre("weld.fault@0=false", "weld.fault@1000=true"));
  EXPECT_THAT(parse_text(text + "17"), ElementsAre(HasSubstr("row 2")));
}

TEST_F(HistorianCsvTest, UncertainCodeInADataQualityColumnIsNoPercentage) {
  EXPECT_THAT(parse_text("time,tag,value,DataQuality\n$0,a,1,68"),
              ElementsAre("a@0=null"));
  options.fields = {.quality = "quality"};
  EXPECT_THAT(parse_text("time,tag,value,quality\n$0,a,1,88"),
              ElementsAre("a@0=null"));
}

TEST_F(HistorianCsvTest, StatusWithMachineStatesIsIgnoredDespite192) {
  EXPECT_THAT(parse_text("time,tag,value,status\n$0,a,1,192\n$1,a,2,1"),
              ElementsAre("a@0=1", "a@1000=2"));
}

TEST_F(HistorianCsvTest, StrayQuotationMarkInvalidatesOnlyItsRow) {
  std::vector<std::string> errors;
  options.handle_invalid_row = [&](const std::string& message) {
    errors.push_back(message);
  };
  for (const char* const terminator : {"\n", "\r\n", "\r"}) {
    std::string text =
        "time,tag,value,note\n$1,a,1,\"two\nlines\"\n$2,a,\"2\n$3,a,3\n"
        "$4,a,4,5\" pipe\n$5,\"a\",5\n$6,a,\"6";
    RE2::GlobalReplace(&text, "\n", terminator);
    errors.clear();

    EXPECT_THAT(parse_text(text),
                ElementsAre("a@1000=1", "a@3000=3", "a@5000=5"));
    EXPECT_THAT(errors, ElementsAre(HasSubstr("row 3: a quotation mark"),
                                    HasSubstr("row 5"), HasSubstr("row 7")));
  }
}

TEST_F(HistorianCsvTest, QualityBesideOeeFiguresNeedsAConvention) {
  options.fields.ignored = {"availability", "performance"};
  const std::string text =
      "time,a,availability,performance,quality\n$1,1,91,95,64";
  EXPECT_THAT(parse_text(text), ElementsAre(HasSubstr("no certain meaning")));
  EXPECT_THAT(parse_text(text + "\n$2,2,91,95,192"),
              ElementsAre("a@1000=null", "a@2000=2"));
}

TEST_F(HistorianCsvTest, RobotSeparatesSeriesUnlessItIsEmptyOrIgnored) {
  const std::string text = "time,robot,tag,value\n$1,R1,a,1\n";
  EXPECT_THAT(parse_text(text + "$2,R2,a,2"),
              ElementsAre(HasSubstr("would merge")));
  EXPECT_THAT(parse_text(text + "$2,,a,2"),
              ElementsAre("a@1000=1", "a@2000=2"));
  options.tag_map = create_tag_map("I,a\n*,");
  EXPECT_THAT(parse_text("time,Robot,I\n$1,0,1\n$2,1,2"),
              ElementsAre("a@1000=1", "a@2000=2"));
}

TEST_F(HistorianCsvTest, SeriesKeepsItsNamesWithoutTheRobot) {
  const std::string header = "time,station,robot,tag,value\n";
  EXPECT_THAT(parse_text(header + "$1,weld,R1,b,1"),
              ElementsAre("weld.b@1000=1"));
  EXPECT_THAT(parse_text(header + "$1,weld,R1,b,1\n$2,weld,R2,b,2"),
              ElementsAre(HasSubstr("would merge")));
  options.tag_map = create_tag_map("S/old,a\nS/new,a\nS/R2/old,weld.b\n*,");
  EXPECT_THAT(
      parse_text(header + "$1,S,R1,old,1\n$2,S,R1,new,2\n$3,S,R2,old,3"),
      ElementsAre("a@1000=1", "a@2000=2", "weld.b@3000=3"));
}

TEST_F(HistorianCsvTest, SeriesWithARobotMayNameAMappedSensor) {
  options.tag_map = create_tag_map("PLC7.Current,a");
  EXPECT_THAT(parse_text("time,robot,tag,value\n$1,R1,a,1"),
              ElementsAre("a@1000=1"));
}

TEST_F(HistorianCsvTest, RoundedStatusCodeKeepsItsSeverity) {
  EXPECT_THAT(parse_text("time,tag,value,StatusCode\n$1,a,1,1.07E+09\n"
                         "$2,a,1,2.14748E+09\n$3,a,1,0.00E+00"),
              ElementsAre("a@1000=null", "a@2000=null", "a@3000=1"));
}

TEST_F(HistorianCsvTest, InfluxQualityMayDescribeOneField) {
  const std::string text =
      "_time,_value,_field,_measurement\n$1,7,current,weld\n$1,1,b,weld\n"
      "$2,8,current,weld\n$2,Good,current_quality,weld\n";
  for (const char* const rows : {"x,", "current,weld.current\nb,weld.b\n*,"}) {
    options.tag_map = create_tag_map(rows);
    EXPECT_THAT(parse_text(text + "$1,Bad,current_quality,weld"),
                ElementsAre("weld.b@1000=1", "weld.current@1000=null",
                            "weld.current@2000=8"));
  }
  options.handle_invalid_row = [](const std::string& /*message*/) {};
  EXPECT_THAT(parse_text(text + "$1,Bad\",current_quality,weld"),
              ElementsAre("weld.b@1000=1", "weld.current@2000=8"));
}

TEST_F(HistorianCsvTest, StrayQuotationMarkInvalidatesOneInfluxPoint) {
  std::vector<std::string> errors;
  options.handle_invalid_row = [&](const std::string& message) {
    errors.push_back(message);
  };
  const std::string text =
      "_time,_value,_field,_measurement\n$1,1,value,a\n$2,2\",value,a\n"
      "$3,3,value,a\n$4,4,value,a\n";

  EXPECT_THAT(parse_text(text + "$4,Bad\",Quality,a"),
              ElementsAre("a@1000=1", "a@3000=3"));
  EXPECT_THAT(errors, ElementsAre(HasSubstr("row 3: a quotation mark"),
                                  HasSubstr("row 5"), HasSubstr("row 6")));
  // The rows that these two describe are unknown.
  for (const char* const row :
       {"_value,_time\",_field,_measurement", "$4,\"Bad, off,Quality,a"}) {
    EXPECT_THAT(parse_text(text + row),
                ElementsAre(HasSubstr("row 6: a quotation mark")));
  }
}

TEST_F(HistorianCsvTest, TwoStrayQuotationMarksHideNoRow) {
  std::vector<std::string> errors;
  options.handle_invalid_row = [&](const std::string& message) {
    errors.push_back(message);
  };
  for (const char* const terminator : {"\n", "\r\n", "\r"}) {
    for (std::string text :
         {"time,tag,value,note\n$1,a,1,\"x\n$2,a,2\n$3,a,3,5\"",
          "time,tag,value,note,user\n$1,a,1,\"\n$2,a,2,x\n$3,a,3,\"\n",
          "time,tag,value,note\n$1,a,1,\"new\n$2,a,2,\nend\"\n",
          "note,time,tag,value\n\"new,$1,a,1\n,$2,a,2\n5\",$3,\"a\",3",
          "time,tag,value,note,user\n$1,a,1,new,\"Miller\n$2,a,2\n$3,a,3,5\"",
          "time,a,note\n\"$1\",\"1\",\"Replaces\n$2,99,typo\nMiller, J.\"\n",
          "time, tag, value, note\n$1, a, 1, \"x\n$2, a, 2\n$3, a\", 3, x\n",
          "note, time, tag, value\n\"x, $1, a, 1\n, $2, a, 2\n5\", $3, a, 3",
          "note, time, tag, value\n \", $1, a, 1\nx, $2, a, 2\n\", $3, a, 3",
          ("_time,_value,_field,_measurement\n$1,\"1,value,a\n$2,2,value,a\n"
           "$3,3\",value,a")}) {
      RE2::GlobalReplace(&text, "\n", terminator);
      errors.clear();
      EXPECT_THAT(parse_text(text), ElementsAre()) << text;
      EXPECT_THAT(errors,
                  ElementsAre(HasSubstr("row 2: a quotation mark"),
                              HasSubstr("row 3: a quotation mark in row 2"),
                              HasSubstr("row 4: a quotation mark")));
    }
  }
}

TEST_F(HistorianCsvTest, HeaderTitleAndUnitsHideNoRow) {
  for (const char* const text :
       {"time,tag,value,\"note\n$1,a,1,x\n$2,a,2,5\"\n$3,a,3",
        "time,tag,value,\"note\n$1,a,1,5\"\n$2,a,2",
        "\"time,a\n$1,1\"\ntime,a\n$2,2",
        "time,a,note\n,mm,\"text\n$1,1,5\"\n$2,2"}) {
    EXPECT_THAT(parse_text(text), ElementsAre(HasSubstr("encloses"))) << text;
  }
  options.handle_invalid_row = [](const std::string& /*message*/) {};
  EXPECT_THAT(parse_text("time,a,\"note\n$1,1,5\"\n$2,2"),
              ElementsAre(HasSubstr("in row 1 encloses")));
}

TEST_F(HistorianCsvTest, RowsAroundTwoMergedRowsAreRead) {
  const std::string text =
      "note,time,tag,value\n,$1,a,1\n\"new,$2,a,2\n5\",$3,\"a\",3\n,$4,a,4";
  EXPECT_THAT(parse_text(text), ElementsAre(HasSubstr("in row 3 encloses")));
  options.handle_invalid_row = [](const std::string& /*message*/) {};
  EXPECT_THAT(parse_text(text), ElementsAre("a@1000=1", "a@4000=4"));
}

TEST_F(HistorianCsvTest, QuotedCellMayHaveLinesWithSeparators) {
  for (const char* const text :
       {"time,tag,value,note\n$1,a,1,\"Checked:\ntip, gun, hose, cable\n1,5\"",
        "time,a,note\n$1,1,\"1,2,3\n4,5,6\"",
        "time,a,note\n$1,1,\"[\"\"x\"\",\n1799301600,1,2]\"",
        "time,a,note\n$1,1,\"Bodies:\n1000234,1000235,1000236\"",
        "time,a,note\n$1,1,\"Tip changed\non 2027-01-07 at 1,250,000 welds\"",
        "time,tag,value,note\n$1,a,1,\"Log:\n$2,Miller,tip changed\"",
        "note,time,a\n\"tip, gun, hose\ncable\",$1,1",
        "note, time, a\n\"tip, gun, hose\ncable\", $1, 1",
        "\"x,y\nx,y\",x\ntime,a\n$1,1"}) {
    EXPECT_THAT(parse_text(text), ElementsAre("a@1000=1")) << text;
  }
}

TEST_F(HistorianCsvTest, TagMapCommentMayHaveLinesWithSeparators) {
  for (const char* const text :
       {"tag,sensor,comment\nI,a,\"Current\r\nguns 1,2,3\"",
        "tag,sensor,comment\nI,a,\"range 0,5 - 1,5\nlimit 2,5 - 3,5\"",
        "tag,sensor,comment\nI,a,\"Unlike\nweld.b,left,right\"",
        "comment, tag, sensor\n\"Miller, shift 2, line 4\nchecked\", I, a"}) {
    options.tag_map = TagMap::parse_csv(text).value();
    EXPECT_THAT(parse_text("time,tag,value\n$1,I,1\n$2,weld.b,2"),
                ElementsAre("a@1000=1", "weld.b@2000=2"))
        << text;
  }
}

TEST_F(HistorianCsvTest, StrayQuotationMarksHideNoRowOfATagMap) {
  for (const char* const text :
       {"tag,sensor,note\nI,a,\"x\nU,weld.b,5\"\n*,",
        "tag,sensor,note\nI,a,\"x\nu,weld.b\nend\"\n*,",
        "tag,sensor,note\nI,a,\"x\nU,,\nV,2,5\"",
        "tag,sensor,note\nI,a,\"x\nU*,\nV,2,5\"",
        "note,tag,sensor\n\"x,U,weld.b\n5\",I,a"}) {
    options.tag_map = TagMap::parse_csv(text).value();
    EXPECT_THAT(parse_text("time,tag,value\n$1,I,1"), ElementsAre("a@1000=1"));
    EXPECT_THAT(parse_text("time,tag,value\n$1,U,1"),
                ElementsAre(HasSubstr("inside a quoted cell of the tag map")))
        << text;
  }
}

TEST_F(HistorianCsvTest, StatusCodeKeepsItsSeverityInEachNotation) {
  const std::string text = "time;tag;value;StatusCode\n$1;a;1;";
  for (const char* const code :
       {"2,147,483,648", "-2.144.272.384", "1\u00A0083\u00A0179\u00A0008",
        "808C0000", "800E0000", "80000000", "40900000", "16#8000_0000",
        "0x80000000 (Bad)", "2150694912 BadNoCommunication"}) {
    EXPECT_THAT(parse_text(text + code), ElementsAre("a@1000=null")) << code;
  }
  for (const char* const code :
       {"00000000", "0x00000000 (Good)", "67174400", "80000001", "ERROR"}) {
    EXPECT_THAT(parse_text(text + code), ElementsAre("a@1000=1")) << code;
  }
}

TEST_F(HistorianCsvTest, InfluxQualityBesideOeeFiguresMayBeAPercentage) {
  options.tag_map = create_tag_map("b,weld.b\n*,");
  const std::string text =
      "_time,_value,_field,_measurement\n$1,7,b,weld\n$1,64,quality,weld\n"
      "$1,90,availability,weld\n";
  EXPECT_THAT(parse_text(text + "$1,90,performance,weld"),
              ElementsAre(HasSubstr("no certain meaning")));
  EXPECT_THAT(parse_text(text + "$1,90,performance,seal"),
              ElementsAre("weld.b@1000=null"));
}

TEST_F(HistorianCsvTest, InfluxMeasurementShowsItsQualityConvention) {
  const std::string text =
      "_time,_value,_field,_measurement\n$1,7,value,a\n$1,0,quality,a\n";
  EXPECT_THAT(parse_text(text + "$2,8,value,a\n$2,192,quality,a"),
              ElementsAre("a@1000=null", "a@2000=8"));
  EXPECT_THAT(parse_text(text + "$2,8,b,weld\n$2,192,quality,weld"),
              ElementsAre(HasSubstr("--quality-codes")));
  options.fields.quality_codes = QualityCodes::parse_text("opc-da").value();
  EXPECT_THAT(parse_text(text + "$2,8,b,weld\n$2,192,quality,weld"),
              ElementsAre("a@1000=null", "weld.b@2000=8"));
}

TEST_F(HistorianCsvTest, InfluxQualityConventionAppliesToNoOtherSeries) {
  options.tag_map = create_tag_map("x,a\ny,weld.b");
  EXPECT_THAT(parse_text("_time,_value,_field,_measurement,host,quality\n"
                         "$1,7,x,opc,da,192\n$2,8,y,opc,ua,0"),
              ElementsAre(HasSubstr("no certain meaning")));
}

TEST_F(HistorianCsvTest, InfluxRowWithSurplusCellsIsInvalid) {
  const std::string text = "_time,_field,_measurement,_value\n$1,value,a,1\n";
  EXPECT_THAT(parse_text(text + "$2,value,a,7,5"),
              ElementsAre(HasSubstr("row 3: the row has more cells")));
  options.handle_invalid_row = [](const std::string& /*message*/) {};
  for (const char* const row : {"$2,value,a,7,5", "$1,gun_status,a,5\", left"})
    EXPECT_THAT(parse_text(text + row), ElementsAre("a@1000=1"));
  EXPECT_THAT(parse_text(text + "$1,status,a,Bad, off"),
              ElementsAre(HasSubstr("row 3: the row has more cells")));
}

TEST_F(HistorianCsvTest, ToolSeparatesSeriesUnlessItIsEmptyOrIgnored) {
  const std::string rows = ",tag,value\n$1,G1,a,1\n$2,,a,2\n$3,G2,a,3";
  for (const char* const header : {"time,gun", "time,Tool ID", "time,axis"}) {
    EXPECT_THAT(parse_text(header + rows),
                ElementsAre(testing::AllOf(testing::StartsWith("row 4"),
                                           HasSubstr("\"G2/a\" would merge"))));
  }
  for (const char* const rule : {"G2/a,weld.b", "G2.a,weld.b"}) {
    options.tag_map = create_tag_map(rule);
    EXPECT_THAT(parse_text("time,gun" + rows),
                ElementsAre("a@1000=1", "a@2000=2", "weld.b@3000=3"));
  }
  options.fields.ignored = {"gun"};
  EXPECT_THAT(parse_text("time,gun" + rows),
              ElementsAre("a@1000=1", "a@2000=2", "a@3000=3"));
}

TEST_F(HistorianCsvTest, WarnsOnceOfAColumnThatVariesForOneSensor) {
  for (const char* const text :
       {"time,batch,unit,tag,value\n$1,G1,A,a,1\n$1,G1,V,weld.b,1\n"
        "$2,G2,A,a,2\n$3,G3,A,a,3",
        "_time,_value,_field,_measurement,batch\n$1,1,value,a,G1\n"
        "$2,2,b,weld,G1\n$3,3,b,weld,G2"}) {
    options.fields.ignored = {};
    parse_text(text);
    EXPECT_THAT(warnings,
                ElementsAre(HasSubstr(R"(batch="G1" and with batch="G2")")));
    options.fields.ignored = {"batch"};
    EXPECT_THAT(parse_text(text), testing::Contains("a@1000=1"));
    EXPECT_THAT(warnings, ElementsAre());
  }
  parse_text(
      "DateTime,TagName,Value,vValue,Quality,QualityDetail,OPCQuality\n"
      "$1,a,1,1,0,192,192\n$2,a,2,2,1,24,24");
  EXPECT_THAT(warnings, ElementsAre());
  parse_text("time,line,weld.b\n$1,L1,1\n$2,L2,2");
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("line=\"L2\"")));
}

TEST_F(HistorianCsvTest, NumberFormatIsNoPartOfABodyId) {
  const std::pair<std::string, std::string> cases[] = {
      {"4711.0", "4711"},     {"4711,00", "4711"},      {"0.0", "0"},
      {"4 711", "4711"},      {"1,234,567", "1234567"}, {"4,711.0", "4711"},
      {"4711.10", "4711.10"}, {"4.711", "4.711"},       {"007", "007"}};
  for (const auto& [cell, expected] : cases) {
    EXPECT_THAT(parse_text("time\tseal.body\n$0\t" + cell),
                ElementsAre("seal.body@0=\"" + expected + '"'));
  }
  EXPECT_THAT(parse_text("time,seal.body\n$0,12345678901234568.0"),
              ElementsAre(HasSubstr("rounded")));
  const std::string text = "time\tseal.body\ta\n$0\t4.711\t1,5";
  EXPECT_THAT(parse_text(text), ElementsAre(HasSubstr("--decimal-separator")));
  options.decimal_separator = ",";
  EXPECT_THAT(parse_text(text), ElementsAre("a@0=1.5", "seal.body@0=\"4711\""));
}

TEST_F(HistorianCsvTest, BadRowWithoutValuesDescribesEveryTag) {
  EXPECT_THAT(parse_text("time,a,Quality\n$0,,Bad\n$1,,Good"),
              ElementsAre("a@0=null"));
  EXPECT_THAT(parse_text("time,a,weld.b,Quality\n$0,1,,Bad\n$1,,,Bad"),
              ElementsAre("a@0=null", "a@1000=null", "weld.b@1000=null"));
}

TEST_F(HistorianCsvTest, WildcardHidesNoSpellingOfATagsQuality) {
  options.tag_map = create_tag_map("Speed,a\nSpeed.Value,a\nSpeed.PV,a\n*,");

  for (const std::string header :
       {"Speed.Value,Speed.Quality", "Speed (rpm),Speed (rpm) Quality",
        "Speed (rpm),Speed Quality", "Speed,SPEED Quality",
        "Speed,SpeedQuality", "Speed,Quality Speed"}) {
    EXPECT_THAT(parse_text("time," + header + "\n$0,0,Bad"),
                ElementsAre("a@0=null"))
        << header;
  }
  EXPECT_THAT(parse_text("time,Speed.PV,Speed.Quality\n$0,0,Bad"),
              ElementsAre(HasSubstr("TAG Quality")));
  EXPECT_THAT(parse_text("time,Speed,Paint.Quality\n$0,0,Bad"),
              ElementsAre("a@0=0"));
}

TEST_F(HistorianCsvTest, DateNeedsTheTimeOfDayBesideIt) {
  const std::string text = "Date,Local Time,Tag,Value\n2027-01-07,07:00:02,a,1";

  EXPECT_THAT(parse_text(text), ElementsAre(HasSubstr("--time-field")));
  options.fields.time = "Local Time";
  EXPECT_THAT(parse_text(text), ElementsAre("a@2000=1"));
  EXPECT_THAT(parse_text("Date,Local Time,Tag,Value\n2027-01-07,$2,a,1"),
              ElementsAre("a@2000=1"));
}

TEST_F(HistorianCsvTest, NumberWithAUnitShowsTheDecimalSeparator) {
  EXPECT_THAT(parse_text("time\ta\n$0\t950,5 rpm\n$1\t1.200 rpm"),
              ElementsAre("a@0=950.5", "a@1000=1200"));
}

TEST_F(HistorianCsvTest, InfluxQualityDescribesNoSiblingField) {
  for (const auto& [good, bad] : {std::pair("speed[x]", "speed[y]"),
                                  {"speed", "speed_value"},
                                  {"speed_value", "speed"}}) {
    options.tag_map = create_tag_map(fmt::format("{},a\n{},weld.b", good, bad));
    EXPECT_THAT(parse_text(fmt::format(
                    "_time,_value,_field,_measurement\n$0,Bad,{1}_quality,m\n"
                    "$0,1,{0},m\n$0,Good,{0}_quality,m\n$0,2,{1},m",
                    good, bad)),
                ElementsAre("a@0=1", "weld.b@0=null"));
  }
  options.tag_map = create_tag_map("speed[x],a\n*,");
  EXPECT_THAT(parse_text("_time,_value,_field,_measurement\n$0,1,speed[x],m\n"
                         "$0,Bad,speed[y]_quality,m"),
              ElementsAre("a@0=1"));
}

TEST_F(HistorianCsvTest, QualityDescribesEachUnitOfItsTagButNoIndex) {
  options.tag_map = create_tag_map("Speed,a\n*,");

  for (const std::string header :
       {"Speed (m/s2),Other", "Speed [N/mm2],Other"}) {
    EXPECT_THAT(parse_text("time," + header + ",Speed Quality\n$0,0,0,Bad"),
                ElementsAre("a@0=null"));
  }
  options.tag_map = create_tag_map("Speed[1],a\n*,");
  EXPECT_THAT(parse_text("time,Speed[1],Speed[2],Speed[2] Quality\n$0,0,0,Bad"),
              ElementsAre("a@0=0"));
  options.tag_map = create_tag_map("Speed (m/s),a\nSpeed (rpm),weld.b");
  EXPECT_THAT(
      parse_text("time,Speed (m/s),Speed (rpm),Speed Quality\n$0,0,0,Bad"),
      ElementsAre("a@0=null", "weld.b@0=null"));
}

TEST_F(HistorianCsvTest, UncommonUnitMustBeDeclared) {
  const auto plant = plant::parse_plant(R"({"format": 1,
    "objects": [{"name": "in", "type": "source", "interval": "1s",
                 "next": ["out"]},
                {"name": "out", "type": "sink"}],
    "sensors": [{"name": "a", "object": "in", "kind": "analog"},
                {"name": "b", "object": "in", "kind": "analog",
                 "unit": "Bruch"}]})")
                         .value();
  for (const std::string sensor : {"a", "b"}) {
    const auto file = parse_plant_readings(
        "time," + sensor + "\n2027-01-07T06:00:00Z,0 Bruch", *plant, options);
    EXPECT_EQ(file.ok(), sensor == "b") << file.status();
  }
}

TEST_F(HistorianCsvTest, UnitBesideTheValueMustBeTheSensors) {
  const auto plant = plant::parse_plant(R"({"format": 1,
    "objects": [{"name": "in", "type": "source", "next": ["out"], "interval": "1s"},
                {"name": "out", "type": "sink"}],
    "sensors": [{"name": "a", "object": "in", "kind": "analog", "unit": "A"}]})")
                         .value();
  for (const char* table :
       {"time,a ({0})\n{1},2", "time,a\n,{0}\n{1},2", "time,a\n,[{0}]\n{1},2",
        "time,tag,value [{0}]\n{1},a,2", "time,tag,value,Unit\n{1},a,2,{0}"}) {
    for (const std::string_view unit :
         {"A", "Amps", "avg", "L1", "min", "kA"}) {
      const std::string text =
          fmt::format(fmt::runtime(table), unit, "2027-01-07T06:00:00Z");
      const auto file = parse_plant_readings(text, *plant, options);
      EXPECT_EQ(file.ok(), unit != "kA") << text << file.status();
    }
  }
}

TEST_F(HistorianCsvTest, NameOfAUnitEqualsItsSymbol) {
  const auto plant = plant::parse_plant(R"({"format": 1,
    "objects": [{"name": "in", "type": "source", "interval": "1s",
                 "next": ["out"]},
                {"name": "out", "type": "sink"}],
    "sensors": [{"name": "a", "object": "in", "kind": "analog",
                 "unit": "\u00b0C"}]})")
                         .value();
  for (const std::string unit : {"Celsius", "degC", "Fahrenheit"}) {
    const auto file = parse_plant_readings(
        "time,a\n2027-01-07T06:00:00Z,20 " + unit, *plant, options);
    EXPECT_EQ(file.ok(), unit != "Fahrenheit") << file.status();
  }
}

}  // namespace
}  // namespace twinwarp
