#include "formats/csv/csv_readers.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"
#include "formats/csv/csv_layout.h"

namespace twinwarp {
namespace {

// Returns a header with `names` that precedes the first row with a digit and
// with that many cells, or nearly.
absl::StatusOr<CsvHeader> create_missing_header(
    std::string_view text, const std::vector<std::string>& names) {
  const auto is_data_row = [&](const CsvHeader& candidate) {
    return candidate.names.size() > 1 &&
           candidate.names.size() <= names.size() &&
           std::ranges::any_of(candidate.names, [](const std::string& cell) {
             return cell.find_first_of("0123456789") == 0;
           });
  };
  TWINWARP_ASSIGN_OR_RETURN(const CsvHeader first_row,
                            find_csv_header(text, is_data_row, ""));
  return create_csv_header({.number = first_row.row.number - 1, .cells = names},
                           first_row.separator);
}

// Whether a column of the wide `header` is a device or a known tag.
bool has_series_column(const CsvHeader& header,
                       const ReadingCollector& collector) {
  for (std::size_t column = 0; column < header.names.size(); ++column) {
    if (collector.get_resolver().is_known_series(
            {.tag = header.row.cells[column],
             .short_names = {
                 std::string(get_name_without_unit(header, column))}})) {
      return true;
    }
  }
  return !CsvLayout::from_header(header, collector.get_options().fields)
              .tags.empty();
}

absl::StatusOr<CsvHeader> find_readings_header(
    std::string_view text, const ReadingCollector& collector) {
  const FieldOptions& fields = collector.get_options().fields;
  constexpr std::string_view kExpectation =
      "a time column and either tag and value columns or one column for each "
      "tag; name them with --time-column, --tag-column and --value-column, or "
      "give --columns if the file has no header";
  const auto is_long_header = [&](const CsvHeader& header) {
    const CsvLayout layout = CsvLayout::from_header(header, fields);
    return is_influx_csv_header(header) || (layout.time && layout.is_long());
  };
  // A row of metadata such as "Date,2027-01-07" has no name of a tag.
  const auto is_wide_header = [&](const CsvHeader& header) {
    return fields.tags.empty() && fields.value.empty() &&
           CsvLayout::from_header(header, fields).time &&
           header.names.size() > 1 &&
           header.names.back().find_first_not_of("0123456789_:./tz+") !=
               std::string::npos;
  };
  auto header = find_csv_header(text, is_long_header, kExpectation);
  if (header.ok()) return header;
  header = find_csv_header(text, is_wide_header, kExpectation);
  if (!header.ok() || has_series_column(*header, collector)) return header;
  // A row of types, such as "DateTime,Float", may precede the header.
  const auto is_next_header = [&](const CsvHeader& candidate) {
    return candidate.row.number == header->row.number + 1 &&
           is_wide_header(candidate) && has_series_column(candidate, collector);
  };
  const auto next_header = find_csv_header(text, is_next_header, "");
  return next_header.ok() ? next_header : header;
}

}  // namespace

absl::Status read_csv_readings(std::string_view text,
                               ReadingCollector& collector) {
  const ReadingsFileOptions& options = collector.get_options();
  if (!options.column_names.empty()) {
    const auto header = create_missing_header(text, options.column_names);
    if (header.ok()) return read_historian_csv(text, *header, collector);
    if (!absl::IsNotFound(header.status())) return header.status();
    return absl::InvalidArgumentError(
        fmt::format("none of the first rows fits --columns={}",
                    fmt::join(options.column_names, ",")));
  }
  const auto header = find_readings_header(text, collector);
  if (absl::IsInvalidArgument(header.status())) return header.status();
  // A tag of an MTConnect log may have the name of a column, such as "time".
  const auto log_row = find_mtconnect_row(text);
  if (log_row && (!header.ok() || *log_row <= header->row.number)) {
    return read_mtconnect_log(text, collector);
  }
  TWINWARP_RETURN_IF_ERROR(header.status());
  return is_influx_csv_header(*header)
             ? read_influx_csv(text, *header, collector)
             : read_historian_csv(text, *header, collector);
}

}  // namespace twinwarp
