#pragma once

namespace rocksdb {
class Env;
}

namespace twinwarp {

// Returns RocksDB's default environment, except that zeros are written ahead of
// each write-ahead log. Most syncs then change neither the size nor the blocks
// of the file, and need no metadata write. RocksDB's log reader skips zeros.
rocksdb::Env* get_zero_filled_log_environment();

}  // namespace twinwarp
