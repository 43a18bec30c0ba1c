#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "kernel/model.h"

namespace twinwarp::simulator {

// Another model, with a call of `on_event` for each event that it handles.
class MeteredModel : public Model {
 public:
  MeteredModel(std::shared_ptr<const Model> model,
               std::function<void()> on_event)
      : model_(std::move(model)), on_event_(std::move(on_event)) {}

  ObjectIndex get_object_count() const override {
    return model_->get_object_count();
  }
  ObjectIndex get_reading_receiver(SensorIndex sensor) const override {
    return model_->get_reading_receiver(sensor);
  }
  void initialize_object(EventContext& context) const override {
    model_->initialize_object(context);
  }
  void handle_event(const Event& event, EventContext& context) const override {
    on_event_();
    model_->handle_event(event, context);
  }
  bool has_sensor(SensorIndex sensor) const override {
    return model_->has_sensor(sensor);
  }
  bool is_silence_significant(SensorIndex sensor) const override {
    return model_->is_silence_significant(sensor);
  }
  bool is_outage_logged(SensorIndex sensor) const override {
    return model_->is_outage_logged(sensor);
  }
  bool is_counter_sensor(SensorIndex sensor) const override {
    return model_->is_counter_sensor(sensor);
  }
  bool is_state_sensor(SensorIndex sensor) const override {
    return model_->is_state_sensor(sensor);
  }

 private:
  std::shared_ptr<const Model> model_;
  std::function<void()> on_event_;
};

}  // namespace twinwarp::simulator
