#include "formats/csv/order_csv.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace twinwarp {
namespace {

TEST(OrderCsvTest, SpreadsheetVariantsGiveTheSameOrders) {
  const auto expected = nlohmann::json::parse(R"([
      {"id":"007","sequence":1200,"variant":"suv","color":"red"},
      {"id":"B","sequence":7,"variant":"van"}])");
  for (const char* text :
       {"id,sequence,variant,color\n007,1200,suv,red\nB,7,van,\nTotal,1207,,",
        "\xef\xbb\xbfPlan for Monday\r\n\r\nSeq;VIN;Model;Colour;Dealer\r\n"
        "1.200;007;suv;red;X\r\n;;;;\r\n7,0; B ;van;;Y\r\n",
        "Order\tBody ID\tSequence Number\tVariant\tColor\n"
        "1\t007\t\"1,200\"\tsuv\tred\n2\tB\t7.00\tvan"}) {
    const auto orders = parse_order_csv(text);
    ASSERT_TRUE(orders.ok()) << orders.status();
    EXPECT_EQ(*orders, expected) << text;
  }
}

TEST(OrderCsvTest, MultilineCellIsRefusedOnlyIfItEnclosesOrders) {
  const std::string text = "id,sequence,note\nA,1,\"urgent\n";
  EXPECT_EQ(parse_order_csv(text + "roof,hitch,mats\"").value().size(), 1);
  EXPECT_THAT(parse_order_csv(text + "B,2\nend\"").status().ToString(),
              testing::HasSubstr("in row 2 encloses"));
}

TEST(OrderCsvTest, InactiveOrderIsAnErrorInEverySpelling) {
  const auto parse_cell = [](const char* name, const char* cell) {
    return parse_order_csv(
               fmt::format("id,sequence,variant,color,{}\nA,1,suv,red,{}", name,
                           cell))
        .status()
        .ToString();
  };
  for (const auto& [name, cell] : {std::pair("Status Text", "Cancelled"),
                                   {"StatusCode", "CANCELLED"},
                                   {"Status", "Cancelled by customer"},
                                   {"Status", "90 - Cancelled"},
                                   {"Cancelled?", "yes"},
                                   {"deleted_at", "2027-01-09"},
                                   {"Action", "DELETE"},
                                   {"is_active", "false"}}) {
    EXPECT_THAT(parse_cell(name, cell),
                testing::HasSubstr("is no order to build"))
        << name;
  }
  for (const auto& [name, cell] : {std::pair("Status", "Not cancelled"),
                                   {"Status", "Unblocked"},
                                   {"deleted_at", "NaT"},
                                   {"Deleted on", "00.00.0000"},
                                   {"Radio", "Delete"},
                                   {"Hold Date", "2027-01-01"},
                                   {"Status", "Hold released"},
                                   {"is_active", "true"},
                                   {"#Action", "DELETE"},
                                   {"Note", "hold the roof"}}) {
    EXPECT_EQ(parse_cell(name, cell), "OK") << name;
  }
}

TEST(OrderCsvTest, OrderNumberBesideAnotherBodyIdIsAnError) {
  EXPECT_TRUE(
      parse_order_csv("Order No,Body,seq,variant,color\n17,5DR,1,suv,red")
          .ok());
  for (const char* names :
       {"Order,VIN No.", "Order No,Body No", "Order ID,VIN Number"}) {
    const std::string header = fmt::format("{},seq,variant,color\n", names);
    EXPECT_THAT(
        parse_order_csv(header + "A17,WVW1,1,suv,red").status().ToString(),
        testing::HasSubstr("may be the body's ID"))
        << names;
    EXPECT_TRUE(parse_order_csv(header + "WVW1,WVW1,1,suv,red").ok()) << names;
  }
}

TEST(OrderCsvTest, TwoDigitYearIsReadAsNamedOrRefused) {
  const auto parse_due = [](const char* name, const std::string& cell) {
    const auto orders =
        parse_order_csv(fmt::format("id,sequence,{}\nA,1,{}", name, cell));
    return orders.ok() ? orders->at(0).value("due", "")
                       : orders.status().ToString();
  };
  EXPECT_EQ(parse_due("Due (yy-mm-dd)", "27-01-21"), "2027-01-21");
  EXPECT_EQ(parse_due("Due (dd-mm-yy)", "27-01-21"), "2021-01-27");
  EXPECT_THAT(parse_due("Due", "27/01/02"),
              testing::HasSubstr("may start or end with the year"));
  EXPECT_EQ(parse_due("Due", "13/01/27"), "2027-01-13");
}

TEST(OrderCsvTest, ErrorsNameTheCause) {
  for (const auto& [text, expected] :
       {std::pair<std::string, std::string>("id,variant\nA,suv",
                                            "id and sequence"),
        {"id,sequence\nA,1\nB,2.5", "row 3, column B"},
        {"id,sequence,variant,paint\nA,1,suv,red", "no column color"},
        {"id,sequence,color\nA,1,gr\xfcn", "UTF-8"},
        {"id,sequence\n", "no order below its header"},
        {"id,cancel\nA,maybe", "\"maybe\" is not yes"}}) {
    EXPECT_THAT(parse_order_csv(text).status().ToString(),
                testing::HasSubstr(expected));
  }
}

TEST(OrderCsvTest, ColumnsThatChangeTheMeaningOfARowAreErrors) {
  for (const auto& [text, expected] :
       {std::pair("Order,Seq,Model,Color,Quantity\nW,1,suv,red,25",
                  "(Quantity): \"25\" must be 1"),
        {"id,seq,model,color,Qty,Units\nW,1,suv,red,1,5", "(Units)"},
        {"id,seq,model,color,Lot Size\nW,1,suv,red,5", "(Lot Size)"},
        {"id,seq,model,color,Deleted\nW,1,suv,red,yes", "(Deleted)"},
        {"id,seq,model,color,On Hold\nW,1,suv,red,X", "(On Hold)"},
        {"id,seq,model,color,Status,State\nW,1,suv,red,open,void", "(State)"},
        {"id,seq,Qty\nW,1,0", "\"0\" must be 1"},
        {"id,seq,model,color,status,status\nW,1,suv,red,open,void", "repeats"},
        {"id,seq,model,color,status\nW,1,suv,red,Cancel", "(status)"},
        {"id,seq,model,color,Status\nW,1,suv,red,Cancelled", "(Status)"},
        {"id,seq,model,Color,Color\nW,1,suv,red,black", "repeats column D"}}) {
    EXPECT_THAT(std::string(parse_order_csv(text).status().message()),
                testing::HasSubstr(expected));
  }
}

TEST(OrderCsvTest, UnambiguousHeaderWinsOverAnAlias) {
  for (const char* text :
       {"Body,VIN,Seq,Model,Color\nwagon,V1,1,suv,red",
        "id,seq,Model,Variant,Color\nV1,1,2027,suv,red",
        "id,seq,model,color,Deleted,#Blocked\nV1,1,suv,red,no,yes",
        "id,seq,model,color,qty,status\nV1,1,suv,red,1,open"}) {
    EXPECT_EQ(parse_order_csv(text).value_or(nullptr),
              *parse_order_csv("id,seq,model,color\nV1,1,suv,red"))
        << text;
  }
}

TEST(OrderCsvTest, RowWithAnOrderIsNoTotal) {
  const auto orders = parse_order_csv(
      "Customer,VIN,Seq,Model,Color\nA,V1,1,suv,red\nTotal,V2,2,suv,red\n"
      "Total,2\nTotal,,3");
  ASSERT_TRUE(orders.ok()) << orders.status();
  ASSERT_EQ(orders->size(), 2);
  EXPECT_EQ(orders->back()["id"], "V2");
}

TEST(OrderCsvTest, AmbiguousTablesAreErrors) {
  for (const auto& [text, expected] :
       {std::pair("ID,VIN,Seq,Model,Color\n77,V,3,suv,red", "row 1, column B"),
        {"VIN,Seq,Model,Color\nV,4,suv,red,true", "row 2, column E"},
        {"Notes,VIN,Seq\n,V,4\nTotal,1,4", "row 3, column A"},
        {"Notes,VIN,Seq\nTotal,1,4",
         "total row, but the row also has the order id=\"1\""}}) {
    EXPECT_THAT(parse_order_csv(text).status().ToString(),
                testing::HasSubstr(expected));
  }
}

TEST(OrderCsvTest, IgnoresTotalRowsAndOtherColumns) {
  for (const char* text :
       {"No,id,seq,model,color\n1,V1,1,suv,red\nTotal,1,-,-,-\nTotal,1,,1,1",
        "id,seq,model,color,\nV1,1,suv,red,rush",
        "id,vin,seq,model,color\nV1,WVW1,1,suv,red"}) {
    const auto orders = parse_order_csv(text);
    ASSERT_TRUE(orders.ok()) << orders.status();
    EXPECT_EQ(*orders, *parse_order_csv("id,seq,model,color\nV1,1,suv,red"));
  }
}

TEST(OrderCsvTest, TotalRowWithTextInTheIdColumnIsNoOrder) {
  for (const char* text : {"Notes,id,seq\n,V1,1\nTotal,orders,1",
                           "#No,id,seq\n1,V1,1\nTotal,1,1"}) {
    EXPECT_EQ(parse_order_csv(text).value_or(nullptr),
              *parse_order_csv("id,seq\nV1,1"))
        << text;
  }
}

TEST(OrderCsvTest, SeparatorsOfNamesDoNotCount) {
  for (const std::string name : {"DueDate", "due_at", "Due By", "DUEDATE",
                                 "Due Date/Time", "deadline"}) {
    EXPECT_EQ(parse_order_csv("BodyId,SeqNo," + name + "\nV1,1,2099-12-24")
                  .value_or(nullptr),
              *parse_order_csv("id,seq,due\nV1,1,2099-12-24"))
        << name;
  }
  for (const auto& [name, cell] :
       {std::pair<std::string, std::string>("OrderQty", "8"),
        {"Qty.", "8"},
        {"Planned Qty", "8"},
        {"OrderStatus", "Cancelled"},
        {"Planned Due", "2099-12-24"},
        {"Due (CET)", "2099-12-24 14:00"},
        {"Due", "03/04/2099"}}) {
    EXPECT_THAT(
        parse_order_csv(
            fmt::format("id,seq,model,color,{}\nV1,1,suv,red,{}", name, cell))
            .status()
            .ToString(),
        testing::HasSubstr("column E"))
        << name;
  }
}

TEST(OrderCsvTest, DueTimesHaveTheSpellingsAndZonesOfHistorianFiles) {
  struct Case {
    const char* name;
    const char* cell;
    const char* expected;
  };
  for (const Case& entry : std::vector<Case>{
           {"Due (UTC)", "2099-12-24 14:00:00",
            "2099-12-24T14:00:00.000000000Z"},
           {"due_utc", "2099-12-24", "2099-12-24T23:59:59.000000000Z"},
           {"due [UTC+01:00]", "24.12.2099 14:00",
            "2099-12-24T13:00:00.000000000Z"},
           {"due (UTC)", "2099-12-24 14:00-05:00",
            "2099-12-24T19:00:00.000000000Z"},
           {"due", "12/24/2099 2:00 PM", "2099-12-24T14:00:00"},
           {"due (local)", "24-Dec-2099", "2099-12-24"},
           {"due (dd/mm/yyyy)", "03/04/2099", "2099-04-03"},
           {"due", "none", "none"}}) {
    const auto orders = parse_order_csv(
        fmt::format("id,seq,{}\nV1,1,{}", entry.name, entry.cell));
    ASSERT_TRUE(orders.ok()) << orders.status();
    EXPECT_EQ(orders->at(0)["due"], entry.expected) << entry.cell;
  }
  EXPECT_EQ(parse_order_csv("id,seq,due\nA,1,03/04/2099\nB,2,03/24/2099")
                .value()[0]["due"],
            "2099-03-04");
}

TEST(OrderCsvTest, RefusesMoreColumnsThanASpreadsheetHas) {
  const std::string padding(16382, ',');
  EXPECT_TRUE(parse_order_csv("id,seq" + padding + "\nV1,1" + padding).ok());
  for (const std::string& text :
       {"id,seq," + padding + "#end\nV1,1", "id,seq\nV1,1\nV2,2," + padding}) {
    EXPECT_THAT(parse_order_csv(text).status().ToString(),
                testing::HasSubstr("exceeds the limit of 16384 columns"));
  }
}

TEST(OrderCsvTest, DueTimeWithAnOffsetNeedsNoZoneAndNoOtherColumn) {
  for (const std::string names : {"Due (CET),Note", "Due (ISO 8601),Note",
                                  "due,Due Week", "due,Deadline Owner"}) {
    const auto orders =
        parse_order_csv("id,seq,model,color," + names +
                        "\nA,1,suv,red,2099-12-24T14:00+01:00,");
    ASSERT_TRUE(orders.ok()) << orders.status();
    EXPECT_EQ(orders->at(0)["due"], "2099-12-24T13:00:00.000000000Z");
  }
  EXPECT_FALSE(parse_order_csv("id,seq,model,color,Due Date,Due Time CET\n"
                               "A,1,suv,red,2099-12-24,14:00")
                   .ok());
}

}  // namespace
}  // namespace twinwarp
