#include "ingest/series_claim_store.h"

#include <utility>

#include "rpc/message_codec.h"
#include "storage/file_bytes.h"
#include "storage/storage_key.h"
#include "storage/value_files.h"

namespace twinwarp {
namespace {

constexpr char kClaimPrefix = 'b';
constexpr char kClaimPagePrefix = 'B';
// A change rewrites its page, and each page becomes a file.
constexpr int kClaimsPerPage = 256;

std::uint64_t hash_claim(const pb::SeriesClaim& claim) {
  return hash_bytes(claim.SerializeAsString());
}

}  // namespace

// A name has no zero byte, so no name equals the hash of a long one.
std::string get_claim_key(const std::string& sensor) {
  if (sensor.size() < ValueFiles::kMaxKeySize) return kClaimPrefix + sensor;
  return encode_key(kClaimPrefix,
                    {0, hash_bytes(sensor, 0), hash_bytes(sensor, 1)});
}

SeriesClaimStore::SeriesClaimStore(Storage& storage) : storage_(storage) {
  storage.scan(encode_key(kClaimPagePrefix, {}),
               get_prefix_end(kClaimPagePrefix),
               [this](std::string_view key, std::string_view value) {
                 const auto page = parse_message<pb::SeriesClaims>(value);
                 pages_.push_back({.number = decode_key(key)});
                 for (const pb::SeriesClaim& claim : page.claims()) {
                   if (!entries_.contains(claim.sensor()))
                     append_to_last_page(claim);
                 }
                 if (pages_.back().claims.claims().empty()) pages_.pop_back();
                 return true;
               });
  storage.scan(encode_key(kClaimPrefix, {}), get_prefix_end(kClaimPrefix),
               [this](std::string_view, std::string_view value) {
                 auto claim = parse_message<pb::SeriesClaim>(value);
                 merge_claim(claim, /*replaces_scope=*/false);
                 has_single_claims_ = true;
                 return true;
               });
}

void SeriesClaimStore::store_claims(pb::SeriesClaims claims,
                                    bool replaces_scope,
                                    Callback<pb::SeriesClaims> reply) {
  for (pb::SeriesClaim& claim : *claims.mutable_claims())
    merge_claim(claim, replaces_scope);
  const bool has_changes =
      !modified_page_indexes_.empty() || has_single_claims_;
  if (has_changes) ++pending_write_count_;
  if (pending_write_count_ == 0) return reply(std::move(claims));
  // An empty batch still waits for the earlier ones.
  storage_.write(take_modified_pages(),
                 [this, has_changes, claims = std::move(claims),
                  reply = std::move(reply)] {
                   if (has_changes) --pending_write_count_;
                   reply(claims);
                 });
}

const pb::SeriesClaim* SeriesClaimStore::find_claim(
    const std::string& sensor) const {
  const auto entry = entries_.find(sensor);
  return entry == entries_.end() ? nullptr : entry->second.claim;
}

pb::SeriesClaims SeriesClaimStore::read_page(std::size_t page_index) const {
  if (page_index >= pages_.size()) return {};
  return pages_[page_index].claims;
}

void SeriesClaimStore::merge_claim(pb::SeriesClaim& claim,
                                   bool replaces_scope) {
  const auto entry = entries_.find(claim.sensor());
  if (entry == entries_.end()) {
    if (pages_.empty() || pages_.back().claims.claims_size() >= kClaimsPerPage)
      pages_.push_back(
          {.number = pages_.empty() ? 0 : pages_.back().number + 1});
    append_to_last_page(claim);
    modified_page_indexes_.insert(pages_.size() - 1);
    return;
  }
  pb::SeriesClaim& stored = *entry->second.claim;
  const bool is_replacement =
      stored.scope() == claim.scope() || stored.source() != claim.source()
          ? claim.is_confirmed() && !stored.is_confirmed()
          : replaces_scope;
  if (!is_replacement) {
    const bool is_extended = adds_context(claim, stored);
    const pb::SeriesClaim received = std::exchange(claim, stored);
    if (!is_extended) return;
    *claim.mutable_context() = received.context();
  }
  digest_ += hash_claim(claim) - hash_claim(stored);
  stored = claim;
  modified_page_indexes_.insert(entry->second.page_index);
}

void SeriesClaimStore::append_to_last_page(const pb::SeriesClaim& claim) {
  pb::SeriesClaim& stored = *pages_.back().claims.add_claims() = claim;
  entries_[claim.sensor()] = {&stored, pages_.size() - 1};
  digest_ += hash_claim(claim);
}

WriteBatch SeriesClaimStore::take_modified_pages() {
  WriteBatch batch;
  for (const std::size_t index : std::exchange(modified_page_indexes_, {})) {
    batch.put(encode_key(kClaimPagePrefix, {pages_[index].number}),
              pages_[index].claims.SerializeAsString());
  }
  if (std::exchange(has_single_claims_, false))
    batch.erase_range(encode_key(kClaimPrefix, {}),
                      get_prefix_end(kClaimPrefix));
  return batch;
}

}  // namespace twinwarp
