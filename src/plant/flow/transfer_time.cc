#include "plant/flow/transfer_time.h"

namespace twinwarp::plant {

void apply_change(Step& step, const TransferTimeChange& change) {
  set_transfer_time(step, step.get_index(), change.travel_time);
  step.send_message(step.get_input_links()[0].peer, 0,
                    TransferTimeMessage{.travel_time = change.travel_time});
}

void set_transfer_time(Step& step, ObjectIndex transfer, Duration travel_time) {
  step.upsert_record<TransferTimeRecord>(transfer).travel_time = travel_time;
  step.reload_object();
}

void revise_transfer_times(Step& step, const PlantDefinition& former_plant) {
  if (step.get_view().count_records<TransferTimeRecord>() == 0) return;
  const ObjectIndex self = step.get_index();
  step.erase_records<TransferTimeRecord>([&](ObjectIndex index, const auto&) {
    const ObjectDefinition& transfer = step.get_plant().objects[index];
    return transfer.type != ObjectType::kTransfer ||
           transfer.inputs[0].delay !=
               former_plant.objects[index].inputs[0].delay ||
           (index != self && transfer.inputs[0].peer != self);
  });
  // The predecessor may be new.
  if (const auto* const own =
          step.get_view().find_record<TransferTimeRecord>(self)) {
    return apply_change(step, TransferTimeChange{own->travel_time});
  }
  step.reload_object();
}

}  // namespace twinwarp::plant
