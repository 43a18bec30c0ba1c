#include <gmock/gmock.h>

#include "formats/line_protocol/line_protocol_decoder.h"
#include "formats/series/influx_series.h"
#include "formats/test_plant.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class LineProtocolTest : public testing::Test {
 public:
  // Decodes one request. A second pass, with its lines known, must have the
  // same result.
  DecodedLines decode_lines(std::string_view text) {
    const SeriesResolver resolver(get_test_plant(), tag_map, bindings,
                                  {.is_same_series = is_same_influx_series});
    DecodedLines expected =
        decode_line_protocol(text, resolver, options).value();
    LineProtocolOptions caching = options;
    caching.known_lines = std::make_shared<KnownLines>();
    caching.context_monitor = nullptr;
    caching.known_lines->add_lines(
        decode_line_protocol(text, resolver, caching)->new_lines);
    EXPECT_EQ(
        format_batch(decode_line_protocol(text, resolver, caching)->batch),
        format_batch(expected.batch));
    return expected;
  }

  std::vector<std::string> format_lines(std::string_view text) {
    return format_batch(decode_lines(text).batch);
  }

  TagMap tag_map;
  SeriesBindings bindings;
  LineProtocolOptions options{.precision = kMillisecond};
};

TEST_F(LineProtocolTest, ParsesEachFieldType) {
  EXPECT_THAT(
      format_lines(
          R"(m a=-1.5e3,weld.b=7i,seal.count=8u,done=TRUE,weld.fault=f,seal.body="x\\y\" z,=" 1)"),
      ElementsAre("a@1=-1500", "weld.b@1=7", "seal.count@1=8", "done@1=true",
                  "weld.fault@1=false", R"(seal.body@1="x\\y\" z,=")"));
  EXPECT_THAT(format_lines("m seal.body=9007199254740993i 1"),
              ElementsAre(R"(seal.body@1="9007199254740993")"));
}

TEST_F(LineProtocolTest, KnownLinesTakeOtherValuesButNoOtherQualityOrSeries) {
  options.known_lines = std::make_shared<KnownLines>();
  options.known_lines->add_lines(
      decode_lines("m,sensor=a value=1,Quality=\"Good\" 1\n"
                   "weld,host=x b=1 1\nweld,host=y b=1 2")
          .new_lines);

  const DecodedLines lines = decode_lines(
      "m,sensor=a value=2,Quality=\"Good\" 2\n"
      "m,sensor=a value=3,Quality=\"Bad\" 3\n"
      "m,sensor=a value=x,Quality=\"Good\" 4\n"
      "weld,host=x b=5 5\nweld,host=y b=6 5");

  EXPECT_TRUE(lines.new_lines.empty());
  EXPECT_THAT(
      format_batch(lines.batch),
      ElementsAre("a@2=2", "a@3=null", "weld.b@5=5",
                  HasSubstr("value=x must be"), HasSubstr("would merge")));
}

TEST_F(LineProtocolTest, KeepsNanosecondTimestampsExact) {
  options.precision = 1;

  const DecodedLines lines = decode_lines(
      "m a=1   1799301600123456789 \r\ntwinwarp_heartbeat alive=1i 7");

  EXPECT_EQ(lines.batch.entries.at(0).reading.time, 1799301600123456789);
  EXPECT_EQ(lines.heartbeat_time, 7);
}

TEST_F(LineProtocolTest, FindsSensorByTagMeasurementOrField) {
  EXPECT_THAT(
      format_lines("m,sensor=a value=1 1\nm,sensor=weld b=2 2\nweld b=3 3\n"
                   "a value=4 4\nopcua a=5 5\nm\\ 1,sensor=x a=6 6"),
      ElementsAre("a@1=1", "weld.b@2=2", "weld.b@3=3", "a@4=4", "a@5=5",
                  HasSubstr("sensor=\"x.a\" is not in the plant")));
}

TEST_F(LineProtocolTest, ReadsQualityInEachForm) {
  EXPECT_THAT(
      format_lines(
          "m a=1,Quality=\"The operation succeeded. StatusGood (0x0)\" 1\n"
          "m Quality=\"StatusBadTimeout\",a=2,DataType=\"Float\" 2\n"
          "m a=3,Quality=\"0xC0\" 3\nm a=4,quality=24i 4\n"
          "m,quality=Bad a=5 5\nm a=6,a_quality=f,weld.b=6 6\n"
          "m a=7,quality=0i 7"),
      ElementsAre("a@1=1", "a@2=null", "a@3=3", "a@4=null", "a@5=null",
                  "a@6=null", "weld.b@6=6", HasSubstr("no certain meaning")));
}

TEST_F(LineProtocolTest, BadQualityMayRepeatTheTimestampOfAValue) {
  const std::string good = "opcua,id=1 a=7.5,Quality=\"OK (0x0)\" 1\n";
  const std::string bad = "opcua,id=1 a=7.5,Quality=\"Lost. (0x80310000)\" 1\n";

  EXPECT_THAT(format_lines(good + bad), ElementsAre("a@1=7.5", "a@1=null"));
  EXPECT_THAT(format_lines(bad), ElementsAre("a@1=null"));
}

TEST_F(LineProtocolTest, LineWithOnlyAQualityIsStoredOrRefused) {
  EXPECT_THAT(format_lines("opcua,id=1,sensor=a Quality=\"StatusBad\" 1\n"
                           "opcua,id=2 Quality=\"StatusBad\" 1"),
              ElementsAre("a@1=null", HasSubstr("a quality but no value")));
}

TEST_F(LineProtocolTest, SeriesThatDifferInTagsDoNotShareASensor) {
  const std::string first = "modbus,name=oven-1,slave_id=1 Temperature=21.5 1";
  const std::string second = "modbus,slave_id=2,name=oven-2 Temperature=180 2";

  EXPECT_THAT(format_lines(first), ElementsAre("Temperature@1=21.5"));
  EXPECT_THAT(format_lines(second), ElementsAre(HasSubstr("would merge")));
  EXPECT_THAT(format_lines("modbus,slave_id=1,name=oven-1 Temperature=22 3"),
              ElementsAre("Temperature@3=22"));
  tag_map = create_tag_map("\"modbus,name=oven-2 Temperature\",a");
  EXPECT_THAT(format_lines(first + '\n' + second),
              ElementsAre("Temperature@1=21.5", "a@2=180"));
}

TEST_F(LineProtocolTest, MachineStatusIsNoQuality) {
  EXPECT_THAT(
      format_lines(
          "weld status=\"OK\",fault=0i 1\nweld status=\"ERROR\",fault=17i 2\n"
          "weld,status=down status=false,fault=17i 3\nweld "
          "status=\"BadTimeout\",fault=17i 4"),
      ElementsAre("weld.fault@1=0", "weld.fault@2=17", "weld.fault@3=17",
                  "weld.fault@4=null"));
}

TEST_F(LineProtocolTest, ContextTagMayChangeUnlessTheNameIsBare) {
  EXPECT_THAT(format_lines("weld,host=x,shift=early current=1,a=1 1"),
              ElementsAre("weld.current@1=1", "a@1=1"));
  EXPECT_THAT(format_lines("weld,host=y,shift=late current=2,a=2 2"),
              ElementsAre("weld.current@2=2", HasSubstr("ignore_fields")));
  EXPECT_THAT(format_lines("weld,device=2 current=3 3"),
              ElementsAre(HasSubstr("would merge")));
}

TEST_F(LineProtocolTest, TagWithTwoValuesAtOneInstantSeparatesSeries) {
  EXPECT_THAT(
      format_lines("weld,phase=1 current=1 1\nweld,phase=2 current=2 1"),
      ElementsAre("weld.current@1=1", HasSubstr("would merge")));
}

TEST_F(LineProtocolTest, IgnoredTagDoesNotSeparateSeries) {
  options.fields.ignored = {"host"};

  const ReadingBatch batch =
      decode_lines("m,host=x a=1 1\nm,host=y a=2 2").batch;

  EXPECT_THAT(format_batch(batch), ElementsAre("a@1=1", "a@2=2"));
  EXPECT_EQ(batch.ignored.get_total_count(), 2);
}

TEST_F(LineProtocolTest, LineBreakInStringDoesNotStartALine) {
  EXPECT_THAT(format_lines("m seal.body=\"x\nweld b=1\n\" 5\nm a=2 6"),
              ElementsAre(R"(seal.body@5="x\nweld b=1\n")", "a@6=2"));
}

TEST_F(LineProtocolTest, InvalidLineDoesNotConsumeTheNext) {
  for (const std::string line :
       {"m", "m a", "m a=\"x", "m,t a=1", ",t=1 a=1", "m a=1 12x", "m a=1 1 2",
        "m a=1,", "m a=1\rx"}) {
    EXPECT_THAT(format_lines(line + "\nm seal.body=\"y\" 1"),
                ElementsAre("seal.body@1=\"y\"", HasSubstr("expected")))
        << line;
  }
}

TEST_F(LineProtocolTest, InvalidValueDoesNotAffectOtherFields) {
  for (const std::string value :
       {"", "i", "nan", "1e999", "-1u", "1.5i", "yes", "9007199254740993i"}) {
    EXPECT_THAT(format_lines("m a=" + value + ",done=1 1"),
                ElementsAre("done@1=1", HasSubstr("sensor=\"a\": value=")))
        << value;
  }
}

TEST_F(LineProtocolTest, QualityBesideOeeFiguresIsNoCertainCode) {
  EXPECT_THAT(format_lines("m a=1,quality=64i 1"), ElementsAre("a@1=null"));
  options.fields.ignored = {"availability", "performance"};
  const std::string line =
      "m a=1,availability=91i,performance=95i,quality=64i 1";
  EXPECT_THAT(format_lines(line), ElementsAre(HasSubstr("no certain meaning")));
  options.fields.quality = "quality";
  EXPECT_THAT(format_lines(line), ElementsAre("a@1=null"));
}

TEST_F(LineProtocolTest, EachTagExceptContextIdentifiesASeries) {
  options.fields.ignored = {"lot"};
  EXPECT_THAT(
      format_lines(
          "weld,nozzle=1,host=a,lot=1 current=1 1\n"
          "weld,nozzle=1,Shift=b,batch=c,order=d,variant=e,recipe=f,lot=2 "
          "current=2 2\n"
          "weld,nozzle=2 current=3 3\nweld,nozzle=1,robot=R2 current=4 4"),
      ElementsAre("weld.current@1=1", "weld.current@2=2",
                  HasSubstr("would merge"), HasSubstr("would merge")));
}

TEST_F(LineProtocolTest, IncompleteClaimComparesOnlyItsRecordedKeys) {
  bindings.bind_series({"weld.current",
                        static_cast<std::uint64_t>(SeriesForm::kMeasurement),
                        "weld,plc=1 current"});
  bindings.bind_series({"a", 0, "m,gun=1 a"});
  EXPECT_THAT(format_lines("weld,gun=left\\ gun,plc=1,Robot_ID=R1,type=x "
                           "current=1 1\nm,gun=1 a=2 2\n"
                           "weld,gun=1,plc=2 current=3 3\nweld,device=2,plc=1 "
                           "current=4 4\nm,gun=1,type=x a=5 5"),
              ElementsAre("weld.current@1=1", "a@2=2", HasSubstr("would merge"),
                          HasSubstr("would merge"), HasSubstr("would merge")));
}

TEST_F(LineProtocolTest, WarnsOfATagThatVariesForOneSensorAcrossRequests) {
  ContextMonitor monitor;
  options.context_monitor = &monitor;
  tag_map = create_tag_map("\"m,plc=old I\",a\n\"m,plc=new I\",a");
  decode_lines("weld,host=h b=1 1\nm,plc=old I=1 1\nweld,host=g current=1 1");
  decode_lines("m,plc=new I=2 2");
  EXPECT_THAT(monitor.take_warnings(), ElementsAre());
  decode_lines("weld,shift=late,host=h b=2 2");
  EXPECT_THAT(monitor.take_warnings(),
              ElementsAre(HasSubstr(R"(shift="" and with shift="late")")));
}

}  // namespace
}  // namespace twinwarp
