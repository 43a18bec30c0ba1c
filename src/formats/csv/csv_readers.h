#pragma once

#include <string_view>

#include "absl/status/status.h"
#include "formats/csv/csv_table.h"
#include "formats/reading_collector.h"

// Each reader passes the values of `text` to `collector`, and fails only if the
// file as a whole is unreadable.
namespace twinwarp {

// Selects one of the readers below by the file's header.
absl::Status read_csv_readings(std::string_view text,
                               ReadingCollector& collector);

// Reads a table with the columns time, tag and value, or with the time and one
// column for each tag.
absl::Status read_historian_csv(std::string_view text, CsvHeader header,
                                ReadingCollector& collector);

// Whether `header` is that of InfluxDB's annotated CSV.
bool is_influx_csv_header(const CsvHeader& header);
absl::Status read_influx_csv(std::string_view text, const CsvHeader& header,
                             ReadingCollector& collector);

// Returns the number of the first of the leading rows that fits the log below.
std::optional<std::size_t> find_mtconnect_row(std::string_view text);

// Reads the log of an MTConnect adapter: "TIME|TAG|VALUE|TAG|VALUE".
absl::Status read_mtconnect_log(std::string_view text,
                                ReadingCollector& collector);

}  // namespace twinwarp
