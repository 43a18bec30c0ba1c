#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "scenario/context.h"
#include "scenario/fork_relay.pb.h"
#include "scenario/run/fork.h"

namespace twinwarp {

// Loads forks of the whole plant in pages, which it caches and relays to other
// nodes. See journal/replication-scheduling.md.
class ForkCache {
 public:
  static constexpr Duration kRetention = kMinute;

  // A page has whole LPs, with about `page_object_count` objects in total.
  explicit ForkCache(const ScenarioContext& context,
                     std::size_t page_object_count = 2000);

  // `sources` is pb::RunSpecification::fork_sources. Reads the history if one
  // fails, and so fails only as load_fork does. `done` may run within the call.
  void load_plant_fork(Time time, const std::vector<NodeIndex>& sources,
                       Callback<Fork> done);

  // Above `max_size_bytes`, evicts the earliest forks first.
  void evict_pages(std::size_t max_size_bytes);
  std::size_t get_size_bytes() const { return size_bytes_; }

 private:
  // The time, version, begin_lp and end_lp of a pb::ForkPageRequest.
  using Key = std::tuple<Time, std::uint32_t, LpIndex, LpIndex>;
  using SharedPage = std::shared_ptr<const pb::ForkPage>;

  struct Entry {
    // Null while it is being fetched.
    SharedPage page;
    std::size_t size_bytes = 0;
    Time fetch_time = 0;
    std::vector<Callback<SharedPage>> waiters;
  };

  struct Load;

  void request_next_page(const std::shared_ptr<Load>& load);
  void get_page(pb::ForkPageRequest request, Callback<SharedPage> done);
  void read_page_from_history(const Key& key);
  void finish_fetch(const Key& key, absl::StatusOr<pb::ForkPage> page);
  std::size_t get_page_lp_count() const;

  const ScenarioContext& context_;
  const std::size_t page_object_count_;
  std::map<Key, Entry> entries_;
  std::size_t size_bytes_ = 0;
  // The time until which each source is bypassed after a failure.
  std::map<NodeIndex, Time> bypass_end_times_;
};

}  // namespace twinwarp
