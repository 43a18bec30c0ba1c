#pragma once

#include "model/version3/reader.h"

namespace twinwarp::version2 {

// Gives the answers of model version 2.
// tests/end_to_end/storage/test_stored_cluster.py compares them with those that
// its release recorded.
class Reader : public version3::Reader {
 public:
  using version3::Reader::Reader;

  nlohmann::json describe_part_totals(
      const plant::PartTotals& totals) const override;
};

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition);

}  // namespace twinwarp::version2
