#include "plant/flow/credit_mode.h"

namespace twinwarp::plant {

void update_input_credit_mode(Step& step) {
  if (!step.has_type(ObjectType::kBuffer) || step.get_input_count() != 1)
    return;
  Link link = step.get_object().inputs[0];
  const ObjectDefinition& sender = step.get_plant().objects[link.peer];
  // An oven that reserves its exit needs the credit before it has a part.
  const bool may_reserve = sender.has_default_reservation
                               ? step.get_capacity() > 0
                               : sender.reserves_exit;
  const CreditMode mode =
      may_reserve ? CreditMode::kImmediate : CreditMode::kOnRequest;
  if (link.credit_mode == mode || may_reserve == (step.get_capacity() == 0))
    return;
  if (!may_reserve) step.send_over_link(link, {.kind = MessageKind::kRevoke});
  step.get_input(0).request_order = 0;
  step.send_over_link(link,
                      {.kind = MessageKind::kRequestMode, .flag = may_reserve});
  link.credit_mode = mode;
  step.upsert_record<InputRecord>(0).link = link;
  step.reload_object();
}

void switch_output_credit_mode(Step& step, const Message& message) {
  Link link = step.get_object().outputs[message.link];
  link.credit_mode =
      message.flag ? CreditMode::kImmediate : CreditMode::kOnRequest;
  // The receiver has discarded the request.
  if (message.flag)
    step.get_output(message.link).request = OutputState::Request::kNone;
  step.upsert_record<OutputRecord>(message.link).link = link;
  step.reload_object();
}

}  // namespace twinwarp::plant
