#include "api/query/part_renaming.h"

#include <algorithm>
#include <numeric>

#include "base/record_codec.h"

namespace twinwarp {
namespace {

constexpr char kRenamingFunction[] = "renaming_candidates";

struct Probe {
  plant::PartId id;
  Time time = 0;
};

struct Candidate {
  plant::PartId id;
  std::uint64_t object = 0;
};

// `argument` is a Probe. Returns a Candidate for its ID, and for each real ID
// whose trace begins at its time.
std::string list_candidates(const PlantVersion& plant, const Snapshot& snapshot,
                            std::string_view argument) {
  const auto probe = decode_record<Probe>(argument);
  std::string bytes;
  for (const plant::PartLocation& part : plant.list_parts(snapshot)) {
    const auto id = plant::PartId::parse_text(part.id);
    const bool is_new = part.arrival_time == probe.time &&
                        part.previous_object == plant::kNoObject;
    if (id && (*id == probe.id || (is_new && !id->is_generated())))
      append_record(bytes, Candidate{*id, part.object});
  }
  return bytes;
}

// A reader admits a part and renames it in one instant.
bool is_adjacent(const plant::PlantDefinition& plant, ObjectIndex from,
                 std::uint64_t to) {
  return from == to || std::ranges::count(plant.objects[from].outputs, to,
                                          &plant::Link::peer) > 0;
}

}  // namespace

void register_renaming_function(ApiContext& context) {
  register_snapshot_function(context, kRenamingFunction, list_candidates);
}

void find_new_id(ApiContext& context,
                 const std::shared_ptr<RequestControl>& client,
                 RenamingSearch search,
                 Callback<std::optional<std::string>> done) {
  const bool is_last = search.interval.to - search.interval.from == 1;
  const Time time = std::midpoint(search.interval.to, search.interval.from);
  PlantQuery query = {kRenamingFunction, encode_record(Probe{search.id, time}),
                      search.lps};
  query_plant(
      context, client, {.time = time}, std::move(query),
      [=, &context, search = std::move(search),
       done = std::move(done)](const absl::StatusOr<PlantAnswer>& answer) {
        if (!answer.ok()) return done(answer.status());
        RenamingSearch next = search;
        next.interval.to = time;
        std::vector<std::string> ids;
        for (const auto& part : decode_records<Candidate>(answer->results)) {
          if (part.id == search.id) {
            next.object = static_cast<ObjectIndex>(part.object);
            next.interval = {time, search.interval.to};
          } else if (is_adjacent(answer->plant->get_definition(), search.object,
                                 part.object)) {
            ids.push_back(part.id.format_text());
          }
        }
        if (!is_last) return find_new_id(context, client, next, done);
        done(ids.size() == 1 ? std::optional(ids[0]) : std::nullopt);
      });
}

}  // namespace twinwarp
