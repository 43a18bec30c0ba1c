#pragma once

#include <rocksdb/options.h>
#include <rocksdb/status.h>

#include "base/status.h"

// What the users of RocksDB in this directory share.
namespace twinwarp {

// Returns the options for reading the database of format 1 or 2.
rocksdb::Options create_rocksdb_options();
// The same for an SstFileReader.
rocksdb::Options create_table_reader_options();

// Returns kDataLoss if `status` shows damaged files, and kUnavailable if a
// later attempt may succeed, as on a full disk.
absl::Status convert_status(const rocksdb::Status& status);

// Whether a system call failed to read an open file.
bool is_read_error(const rocksdb::Status& status);

}  // namespace twinwarp
