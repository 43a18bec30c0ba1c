#include "query/history_query.h"

#include <utility>

namespace twinwarp {
namespace {

class StateMapper : public SegmentMapper {
 public:
  StateMapper(const StateSelection& selection, StateFunction function,
              const MapArguments& arguments)
      : restorer_(arguments.to, selection),
        function_(std::move(function)),
        arguments_(arguments) {}

  SegmentVisitor& get_visitor() override { return restorer_; }
  std::optional<std::string> finish_mapping() override {
    return function_(restorer_.take_state(), arguments_);
  }

 private:
  StateRestorer restorer_;
  const StateFunction function_;
  const MapArguments arguments_;
};

class ReadingsMapper : public SegmentMapper {
 public:
  ReadingsMapper(std::function<std::string(const ReadingSet&)> function,
                 const MapArguments& arguments)
      : copier_(select_readings(arguments.from, arguments.to)),
        function_(std::move(function)) {}

  SegmentVisitor& get_visitor() override { return copier_; }
  std::optional<std::string> finish_mapping() override {
    return function_(copier_.get_copy().readings);
  }

 private:
  SegmentCopier copier_;
  const std::function<std::string(const ReadingSet&)> function_;
};

}  // namespace

std::unique_ptr<SegmentMapper> create_readings_mapper(
    std::function<std::string(const ReadingSet&)> function,
    const MapArguments& arguments) {
  return std::make_unique<ReadingsMapper>(std::move(function), arguments);
}

std::unique_ptr<SegmentMapper> create_state_mapper(
    const StateSelection& selection, StateFunction function,
    const MapArguments& arguments) {
  return std::make_unique<StateMapper>(selection, std::move(function),
                                       arguments);
}

}  // namespace twinwarp
