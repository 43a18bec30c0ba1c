#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "base/status.h"
#include "ingest/series.pb.h"
#include "storage/storage.h"

namespace twinwarp {

// Bounds a task on a control node's protocol thread.
inline constexpr int kMaxClaimsPerCall = 500;
// A bridge truncates a longer tag.
inline constexpr std::size_t kMaxClaimTagBytes = 1024;

// The key of a single claim, which the next store_claims moves into a page.
std::string get_claim_key(const std::string& sensor);

// Whether `claim` is of the series of `stored`, and only it has a context.
inline bool adds_context(const pb::SeriesClaim& claim,
                         const pb::SeriesClaim& stored) {
  return stored.context().empty() && !claim.context().empty() &&
         stored.tag() == claim.tag();
}

// One control node's claims. They are in memory, and on disk in pages.
class SeriesClaimStore {
 public:
  // Writes nothing, because the previous release may yet open the disk again.
  explicit SeriesClaimStore(Storage& storage);

  // Keeps the first claim of each sensor, or else the first confirmed one, and
  // replies with those once they are durable. With `replaces_scope`, a claim
  // replaces one of the same source and another scope.
  void store_claims(pb::SeriesClaims claims, bool replaces_scope,
                    Callback<pb::SeriesClaims> reply);

  // Returns null without a claim. These three include claims that are not
  // durable yet.
  const pb::SeriesClaim* find_claim(const std::string& sensor) const;
  // Returns no claims after the last page. A claim never changes its page.
  pb::SeriesClaims read_page(std::size_t page_index) const;
  // Does not depend on the order of the claims.
  std::uint64_t get_digest() const { return digest_; }

 private:
  struct Page {
    // Of its key. After damage, it can exceed the page's index.
    std::uint64_t number = 0;
    // Never empty.
    pb::SeriesClaims claims;
  };
  struct Entry {
    pb::SeriesClaim* claim = nullptr;
    std::size_t page_index = 0;
  };

  // As store_claims, in memory. Sets `claim` to the one that is kept.
  void merge_claim(pb::SeriesClaim& claim, bool replaces_scope);
  // Requires: its sensor has no claim.
  void append_to_last_page(const pb::SeriesClaim& claim);
  WriteBatch take_modified_pages();

  Storage& storage_;
  std::deque<Page> pages_;
  // By sensor.
  absl::flat_hash_map<std::string, Entry> entries_;
  std::set<std::size_t> modified_page_indexes_;
  // On disk; see get_claim_key.
  bool has_single_claims_ = false;
  std::uint64_t digest_ = 0;
  std::size_t pending_write_count_ = 0;
};

}  // namespace twinwarp
