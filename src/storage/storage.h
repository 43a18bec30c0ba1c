#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"

namespace twinwarp {

// Bytes that were moved out of memory, until this object is destroyed.
class SpilledBytes {
 public:
  virtual ~SpilledBytes() = default;

  // Fails like Storage::read. Both require that the Storage still exists.
  virtual std::string read_bytes() const = 0;
  // Returns the error instead, so any thread may call it.
  virtual absl::StatusOr<std::string> try_read_bytes() const {
    return read_bytes();
  }
};

// The beginning of a segment that is too large to hold in memory.
using SpilledPrefix = std::vector<std::shared_ptr<const SpilledBytes>>;

// Returns the whole segment. Fails like Storage::read.
std::string join_segment(const SpilledPrefix& prefix, std::string_view rest);

// Operations that take effect atomically and in order.
struct WriteBatch {
  struct Operation {
    enum class Type { kPut, kErase, kEraseRange };
    Type type;
    std::string key;
    // The value for kPut; the exclusive end key for kEraseRange. Not null.
    std::shared_ptr<const std::string> argument;
  };

  void put(std::string key, std::string value) {
    put(std::move(key), std::make_shared<const std::string>(std::move(value)));
  }
  void put(std::string key, std::shared_ptr<const std::string> value) {
    operations.push_back(
        {Operation::Type::kPut, std::move(key), std::move(value)});
  }
  void erase(std::string key) {
    operations.push_back({Operation::Type::kErase, std::move(key),
                          std::make_shared<const std::string>()});
  }
  void erase_range(std::string begin, std::string end) {
    operations.push_back({Operation::Type::kEraseRange, std::move(begin),
                          std::make_shared<const std::string>(std::move(end))});
  }

  bool changes_segments() const;
  // Whether a later batch with `may_overtake_segments` need not wait for this.
  bool can_be_overtaken() const {
    return !may_overtake_segments && (operations.empty() || changes_segments());
  }

  std::vector<Operation> operations;
  // By the key of a segment that the batch puts: the bytes before the argument.
  // They must be from spill_bytes of the same Storage.
  std::map<std::string, SpilledPrefix> spilled_prefixes;
  // For a batch on the commit path that depends on no unsynced segment. It may
  // become durable before earlier batches that change segments or are empty.
  bool may_overtake_segments = false;
};

struct DiskSpace {
  std::uint64_t free_bytes = 0;
  std::uint64_t total_bytes = 0;
};

// Segments of one LP, to be read from the device and not from a cache.
struct VerifyRequest {
  std::uint64_t lp = 0;
  // Not empty, and all in one file; see kSegmentsPerFile.
  std::vector<std::uint64_t> indexes;
  // If false, only the file's table of contents and its size are checked.
  bool reads_contents = true;
};

struct VerifyResult {
  std::vector<std::uint64_t> unreadable_indexes;
  std::uint64_t read_bytes = 0;
};

// A node's ordered key-value store. All calls and callbacks are on the protocol
// thread. A key's first byte names its owner; see docs/internals/formats.md.
//
// A read never returns a value that was not written to its key. After damage to
// the disk, however, any single key may be absent or have an earlier value,
// even an erased one, so an owner must check that its keys belong together.
//
// Sealed segments (kSegmentPrefix) differ from other keys: a damaged one reads
// as absent, `scan` omits them, only erase_range with two segment keys erases
// them, and after a crash they may be durable without the rest of their batch
// and the batches before it. One that is replaced has, after a crash, either
// value. Consecutive ones that are put with one argument share its space.
//
// Failures are not returned. After a failed write no further callback runs, a
// failed read throws StorageError, and in both cases the owner of the Storage
// destroys the node and starts a new incarnation.
class Storage {
 public:
  virtual ~Storage() = default;

  // Returns at once. Batches become durable in the order of the calls, except
  // for `may_overtake_segments`. Each `on_durable`, which may be empty, runs in
  // that order, never within this call. A key has 1 to 100 bytes. Reads are
  // guaranteed to observe a batch only once it is durable.
  virtual void write(WriteBatch batch, std::function<void()> on_durable) = 0;

  virtual std::optional<std::string> read(std::string_view key) = 0;

  // Reads the segments [begin, end) of `lp` in order, until `visit` is false.
  using SegmentVisit = absl::FunctionRef<bool(
      std::uint64_t index, std::optional<std::string> segment)>;
  virtual void read_segments(std::uint64_t lp, std::uint64_t begin,
                             std::uint64_t end, SegmentVisit visit);

  // Visits the entries in [begin, end) in key order until `visit` is false.
  virtual void scan(
      std::string_view begin, std::string_view end,
      absl::FunctionRef<bool(std::string_view key, std::string_view value)>
          visit) = 0;

  // Returns the keys that start with `prefix`, in order.
  virtual std::vector<std::string> list_keys(char prefix);

  // Cheap; may be a second old.
  virtual DiskSpace get_space() = 0;

  // Whether ingest keeps the machine so busy that syncs are spaced.
  virtual bool is_pacing() const { return false; }

  // Copies `bytes` to temporary disk space, which no restart finds. Returns
  // null if there is none.
  virtual std::unique_ptr<SpilledBytes> spill_bytes(
      std::string_view /*bytes*/) {
    return nullptr;
  }

  // Calls `done` later. The default suits a store that has no cache.
  virtual void verify_segments(VerifyRequest request,
                               std::function<void(VerifyResult)> done);

  // Runs `work`, which shares no data with the protocol thread, where it delays
  // no other work, and calls `done` later. The default runs it at once.
  virtual void run_in_background(std::function<void()> work,
                                 std::function<void()> done);

  // `rewrite` is called at most once, when damage is found outside the sealed
  // segments while writes still succeed. It writes again what its owner has in
  // memory. Once that is durable the Storage fails, and is salvaged on opening.
  void add_damage_listener(std::function<void()> rewrite) {
    damage_listeners_.push_back(std::move(rewrite));
  }

 protected:
  void notify_damage_listeners() {
    for (const auto& rewrite : std::exchange(damage_listeners_, {})) rewrite();
  }

 private:
  std::vector<std::function<void()>> damage_listeners_;
};

class StorageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace twinwarp
