#include "plant/estimation/line_digest.h"

#include "plant/definition/random.h"
#include "plant/estimation/line_model.h"
#include "plant/estimation/section_model.h"

namespace twinwarp::plant {
namespace {

std::uint64_t compute_line_digest(const Step& step) {
  std::uint64_t digest = 0;
  const auto add_members = [&](const auto& members) {
    for (const auto& member : members) {
      digest += derive_random_bits(0, member.object);
      for (const ObjectIndex device :
           step.get_plant().objects[member.object].devices)
        digest += derive_random_bits(0, device);
    }
  };
  if (step.get_object().has_completion_sensor) {
    add_members(list_line_members(step));
  } else if (step.get_object().has_body_id_sensor) {
    add_members(collect_reader_section(step).members);
  }
  return digest;
}

}  // namespace

void record_line_digest(Step& step) {
  if (step.get_view().find_record<LineDigestRecord>() == nullptr)
    step.append_record(LineDigestRecord{compute_line_digest(step)});
}

void erase_former_lines(Step& step) {
  step.erase_records<ReportedFactorsRecord>([&](ObjectIndex gate, const auto&) {
    const ObjectDefinition& object = step.get_plant().objects[gate];
    return !object.has_completion_sensor && !object.has_body_id_sensor;
  });
  const auto* const record = step.get_view().find_record<LineDigestRecord>();
  if (record == nullptr || record->digest == compute_line_digest(step)) return;
  step.erase_record(record);
  // The next count so starts a survey, which ends the members' factors.
  step.erase_all_records<LineRecord>();
}

}  // namespace twinwarp::plant
