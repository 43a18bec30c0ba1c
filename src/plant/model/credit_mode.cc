#include "plant/model/credit_mode.h"

namespace twinwarp::plant {

void update_input_credit_mode(Step& step) {
  if (!step.has_type(ObjectType::kBuffer) || step.get_capacity() != 0 ||
      step.get_input_count() != 1) {
    return;
  }
  Link link = step.get_object().inputs[0];
  const ObjectDefinition& sender = step.get_plant().objects[link.peer];
  // An oven that reserves its exit needs the credit before it has a part.
  if (link.credit_mode == CreditMode::kOnRequest || sender.reserves_exit ||
      sender.has_default_reservation) {
    return;
  }
  step.send_over_link(link, {.kind = MessageKind::kRevoke});
  step.send_over_link(link, {.kind = MessageKind::kRequestMode});
  link.credit_mode = CreditMode::kOnRequest;
  step.upsert_record<InputRecord>(0).link = link;
  step.reload_object();
}

void switch_output_to_requests(Step& step, std::size_t output) {
  Link link = step.get_object().outputs[output];
  link.credit_mode = CreditMode::kOnRequest;
  step.upsert_record<OutputRecord>(output).link = link;
  step.reload_object();
}

}  // namespace twinwarp::plant
