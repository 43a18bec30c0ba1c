#pragma once

// The objects between a reader and the readers before it. Without a counter,
// their slowest line sets the intervals between sightings, as a counter's line
// does for its counts. See journal/reader-estimates.md.

#include <map>
#include <vector>

#include "plant/estimation/line_model.h"

namespace twinwarp::plant {

struct ReaderSection {
  struct Member {
    ObjectIndex object = 0;
    // The links from it to the reader.
    std::uint32_t distance = 0;
  };

  // By distance. The first is the reader's object.
  std::vector<Member> members;
  // The gates and sources before them, and a split that also feeds other lanes.
  std::vector<ObjectIndex> suppliers;
};

// Whether this object's sightings are the only evidence of its section's pace.
bool surveys_section(const Step& step);
ReaderSection collect_reader_section(const Step& step);

using FlowMap = std::map<ObjectIndex, double>;

// Returns the jobs of each member for one part from each supplier.
FlowMap compute_section_flows(const ObjectDefinitions& objects,
                              const ReaderSection& section);

struct SectionModel {
  // Its pace is that of the slowest lines, or 0 if the model cannot tell it.
  LineModel line;
  // The least ReaderSection::Member::distance in those lines.
  std::uint32_t limit_distance = 0;
};

// Simulates each line of this reader's section for the parts in `record`.
SectionModel simulate_section(const Step& step, const LineRecord& record);

}  // namespace twinwarp::plant
