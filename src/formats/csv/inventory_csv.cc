#include "formats/csv/inventory_csv.h"

#include <fmt/format.h>

#include <map>

#include "base/status.h"
#include "formats/csv/body_table.h"
#include "plant/definition/sensor_values.h"
#include "plant/state/part_id.h"

namespace twinwarp {
namespace {

std::optional<std::size_t> find_location_column(const CsvHeader& header) {
  return header.find_column({"object", "location", "station"});
}

// A column "ID" beside one of the others may number the rows.
std::optional<std::size_t> find_body_column(const CsvHeader& header) {
  return header.find_column({"body_id", "vin", "id", "body", "part"});
}

// A body that is blocked or on hold is still in its object.
constexpr std::string_view kAbsentBodyPattern =
    "cancel(l?ed)?|deleted?|void(ed)?|removed|shipped|scrapped|storniert";

}  // namespace

absl::StatusOr<std::vector<plant::InventoryRow>> parse_inventory_csv(
    std::string_view text) {
  TWINWARP_ASSIGN_OR_RETURN(CsvHeader header,
                            find_body_table_header(
                                text,
                                [](const CsvHeader& row) {
                                  return find_location_column(row) &&
                                         find_body_column(row);
                                },
                                "the columns object and id"));
  const std::size_t object_column = find_location_column(header).value_or(0);
  const std::size_t id_column = find_body_column(header).value_or(0);
  const auto position_column = header.find_column({"position"});
  if (!position_column) {
    for (const std::size_t column : list_matching_columns(
             header,
             R"((.*_)?(pos|position|slot)(_?(no|nr|number|index))?[\W_]*)")) {
      return create_column_error(
          header, header.row.number, column,
          "may be the order of the bodies; name it position");
    }
  }
  header.is_valid_row = [&](const CsvRow& row) {
    return plant::PartId::parse_text(row.get_cell(id_column)).has_value() &&
           !row.get_cell(object_column).empty();
  };
  std::set<std::size_t> used_columns = {object_column, id_column};
  if (position_column) used_columns.insert(*position_column);
  const ConstraintColumns constraints(
      header, used_columns, kAbsentBodyPattern,
      "is no body in the plant; remove the row");
  TWINWARP_RETURN_IF_ERROR(constraints.check_repeated_columns());
  RowNumberDetector id_detector(header, id_column, used_columns);
  std::multimap<std::uint64_t, plant::InventoryRow> sorted_rows;
  absl::Status status;
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(text, header, [&](const CsvRow& row) {
    if (!status.ok() || sorted_rows.size() > plant::kMaxInventoryRowCount)
      return;
    plant::InventoryRow entry = {fmt::format("row {}", row.number),
                                 std::string(row.get_cell(object_column))};
    const std::string_view id = remove_zero_fraction(row.get_cell(id_column));
    if (!plant::is_null_marker(id)) entry.id = id;
    status.Update(id_detector.add_row(row));
    status.Update(constraints.check_row(row, entry.id ? 1 : 0));
    std::optional<std::uint64_t> position = 0;
    if (position_column && entry.id) {
      position =
          parse_integer_cell(std::string(row.get_cell(*position_column)));
    }
    if (row.cells.size() > header.row.column_count) {
      status = absl::InvalidArgumentError(entry.label +
                                          ": has more cells than the header");
    } else if (!position) {
      status = absl::InvalidArgumentError(
          fmt::format("{}: \"{:.40}\" is not a non-negative integer",
                      header.describe_cell(row.number, *position_column),
                      row.get_cell(*position_column)));
    } else {
      sorted_rows.emplace(*position, std::move(entry));
    }
  }));
  TWINWARP_RETURN_IF_ERROR(status);
  TWINWARP_RETURN_IF_ERROR(id_detector.check_table());
  if (sorted_rows.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "the table has no row below its header in row {}", header.row.number));
  }
  std::vector<plant::InventoryRow> rows;
  rows.reserve(sorted_rows.size());
  for (auto& entry : sorted_rows) rows.push_back(std::move(entry.second));
  return rows;
}

}  // namespace twinwarp
