#include "api/query/part_renaming.h"

#include <algorithm>
#include <numeric>

#include "absl/container/flat_hash_set.h"
#include "base/record_codec.h"

namespace twinwarp {
namespace {

constexpr char kRenamingFunction[] = "renaming_candidates";

struct Candidate {
  plant::PartId id;
  std::uint64_t object = 0;
};
using Candidates = std::vector<Candidate>;

// `argument` is the time of `snapshot`. Returns a Candidate for each generated
// ID, and for each real ID that a part has got at that time.
std::string list_candidates(const PlantVersion& plant, const Snapshot& snapshot,
                            std::string_view argument) {
  const auto time = decode_record<Time>(argument);
  std::string bytes;
  for (const plant::PartLocation& part : plant.list_parts(snapshot)) {
    const auto id = plant::PartId::parse_text(part.id);
    const bool is_new = part.arrival_time == time && !part.is_adopted &&
                        part.previous_object == plant::kNoObject;
    if (id && (id->is_generated() || is_new))
      append_record(bytes, Candidate{*id, part.object});
  }
  return bytes;
}

// A reader admits a part and renames it in one instant.
bool is_adjacent(const plant::PlantDefinition& plant, const Candidate& from,
                 const Candidate& to) {
  return from.object == to.object ||
         std::ranges::count(plant.objects[from.object].outputs, to.object,
                            &plant::Link::peer) > 0;
}

// `before` and `after` are 1 ns apart. Returns a new ID only if no other part
// can have got it, and `id` can have got no other.
std::optional<std::string> select_new_id(const plant::PlantDefinition& plant,
                                         const plant::PartId& id,
                                         Candidates before, Candidates after) {
  absl::flat_hash_set<std::string> remaining_ids;
  for (const Candidate& part : after)
    remaining_ids.insert(encode_record(part.id));
  std::erase_if(before, [&](const Candidate& part) {
    return !part.id.is_generated() ||
           remaining_ids.contains(encode_record(part.id));
  });
  const auto former = std::ranges::find(before, id, &Candidate::id);
  if (former == before.end()) return std::nullopt;
  std::erase_if(after, [&](const Candidate& part) {
    return part.id.is_generated() || !is_adjacent(plant, *former, part);
  });
  const auto can_have_new_id = [&](const Candidate& part) {
    return is_adjacent(plant, part, after[0]);
  };
  if (after.size() != 1 || std::ranges::count_if(before, can_have_new_id) != 1)
    return std::nullopt;
  return after[0].id.format_text();
}

// `before` has the candidates at search.interval.from, or is empty.
void bisect_interval(ApiContext& context,
                     const std::shared_ptr<RequestControl>& client,
                     const RenamingSearch& search, const Candidates& before,
                     const Callback<std::optional<std::string>>& done) {
  const Interval interval = search.interval;
  const Time time = before.empty() ? interval.from
                                   : std::midpoint(interval.to, interval.from);
  query_plant(context, client, {.time = time},
              {kRenamingFunction, encode_record(time), search.lps},
              [=, &context](const absl::StatusOr<PlantAnswer>& answer) {
                if (!answer.ok()) return done(answer.status());
                const auto parts = decode_records<Candidate>(answer->results);
                if (time == interval.to) {
                  return done(select_new_id(answer->plant->get_definition(),
                                            search.id, before, parts));
                }
                const bool is_present =
                    std::ranges::count(parts, search.id, &Candidate::id) > 0;
                if (!is_present && before.empty())
                  return done(std::optional<std::string>());
                RenamingSearch next = search;
                (is_present ? next.interval.from : next.interval.to) = time;
                bisect_interval(context, client, next,
                                is_present ? parts : before, done);
              });
}

}  // namespace

void register_renaming_function(ApiContext& context) {
  register_snapshot_function(context, kRenamingFunction, list_candidates);
}

void find_new_id(ApiContext& context,
                 const std::shared_ptr<RequestControl>& client,
                 const RenamingSearch& search,
                 const Callback<std::optional<std::string>>& done) {
  bisect_interval(context, client, search, {}, done);
}

}  // namespace twinwarp
