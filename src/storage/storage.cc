#include "storage/storage.h"

#include <algorithm>

#include "storage/storage_key.h"

namespace twinwarp {

std::string join_segment(const SpilledPrefix& prefix, std::string_view rest) {
  std::string segment;
  for (const auto& piece : prefix) segment += piece->read_bytes();
  segment += rest;
  return segment;
}

bool WriteBatch::changes_segments() const {
  return std::ranges::any_of(operations, [](const Operation& operation) {
    return operation.key.starts_with(kSegmentPrefix);
  });
}

void Storage::read_segments(std::uint64_t lp, std::uint64_t begin,
                            std::uint64_t end, SegmentVisit visit) {
  while (begin < end &&
         visit(begin, read(encode_key(kSegmentPrefix, {lp, begin})))) {
    ++begin;
  }
}

std::vector<std::string> Storage::list_keys(char prefix) {
  std::vector<std::string> keys;
  scan(std::string(1, prefix), get_prefix_end(prefix),
       [&](std::string_view key, std::string_view /*value*/) {
         keys.emplace_back(key);
         return true;
       });
  return keys;
}

void Storage::verify_segments(VerifyRequest request,
                              std::function<void(VerifyResult)> done) {
  VerifyResult result;
  for (const std::uint64_t index : request.indexes) {
    const auto segment = read(encode_key(kSegmentPrefix, {request.lp, index}));
    if (!segment) result.unreadable_indexes.push_back(index);
    result.read_bytes += segment ? segment->size() : 0;
  }
  write({}, [done = std::move(done), result] { done(result); });
}

void Storage::run_in_background(std::function<void()> work,
                                std::function<void()> done) {
  work();
  write({}, std::move(done));
}

}  // namespace twinwarp
