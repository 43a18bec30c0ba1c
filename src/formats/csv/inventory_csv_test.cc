#include "formats/csv/inventory_csv.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace twinwarp {
namespace {

// Returns "OBJECT=ID" for each row, or the error.
std::string describe_inventory(const std::string& text) {
  const auto rows = parse_inventory_csv(text);
  if (!rows.ok()) return std::string(rows.status().message());
  std::string description;
  for (const plant::InventoryRow& row : *rows)
    description += row.object + "=" + row.id.value_or("") + " ";
  return description;
}

TEST(InventoryCsvTest, NullMarkersListAnObjectAsEmpty) {
  for (const std::string marker :
       {"", "NULL", "null", "0", "0.0", "N/A", "-", "EMPTY", "NaN", "\\N"}) {
    EXPECT_EQ(
        describe_inventory("object,id,position\nweld," + marker + ",NULL"),
        "weld= ")
        << marker;
  }
}

TEST(InventoryCsvTest, ExportsGiveTheCleanResult) {
  for (const char* text :
       {",object,id,position\n0,weld,,\n1,store,472.0,2.0\n2,store,471.0,1.0",
        "Id,Location,BodyId\n1,weld,\n2,store,471\n3,store,472",
        "object,id,qty,status\nweld,,0,\nstore,471,1,blocked\nstore,472,1,",
        "object,id,body\nweld,,\nstore,471,wagon\nstore,472,suv"}) {
    EXPECT_EQ(describe_inventory(text), "weld= store=471 store=472 ") << text;
  }
}

TEST(InventoryCsvTest, AmbiguousTablesAreErrors) {
  for (const auto& [text, expected] :
       {std::pair("id,station,body\n17,store,WVW1", "may be the body's ID"),
        {"ID,Location,VIN No\n1,store,WVW1", "may be the body's ID"},
        {"id,object,Karosse\n1,store,WVW1\n2,weld,NULL\n3,store,WVW2",
         "column C (Karosse): may be the body's ID"},
        {"id,object,id\n1,store,WVW1", "repeats column A"},
        {"object,id,,object.1,id.1\nstore,W1,,weld,W2", "repeats column A"},
        {"object,id,Pos.\nstore,W1,2", "name it position"},
        {"object,id,Position #\nstore,W1,2", "name it position"},
        {"object,id,FIFO Position\nstore,W1,2", "name it position"},
        {"object,id,Status\nstore,W1,Scrapped", "is no body in the plant"},
        {"object,id,Qty\nstore,WVW1,5", "\"5\" must be 1"},
        {"object,id,Qty\nstore,,5", "\"5\" must be 0"},
        {"object,id,status\nstore,WVW1,Shipped", "is no body in the plant"},
        {"object,id,IsDeleted\nstore,WVW1,1", "is no body in the plant"}}) {
    EXPECT_THAT(describe_inventory(text), testing::HasSubstr(expected));
  }
  EXPECT_THAT(describe_inventory("object,id" + std::string(16383, ',')),
              testing::HasSubstr("exceeds the limit of 16384 columns"));
}

}  // namespace
}  // namespace twinwarp
