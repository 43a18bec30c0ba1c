"""A valid tag map is refused because the lines of a quoted comment resemble rows.

With --control, the comment has one line.
"""

from connector_support import IS_CONTROL, run_check

SEPARATOR = " " if IS_CONTROL else "\n"
TAG_MAPS = {
    "decimal_commas": "tag,sensor,comment\n"
    f'I,weld.current,"range 0,5 - 1,5{SEPARATOR}limit 2,5 - 3,5"\n',
    "spaces_after_commas": "comment, tag, sensor\n"
    f'"Miller, shift 2, line 4{SEPARATOR}checked", I, weld.current\n',
}
TABLE = "time,tag,value\n2027-01-07T06:10:00Z,I,7\n"


def check_tag_maps(environment):
    path = environment.directory / "tags.csv"
    refused_maps = []
    for name, text in TAG_MAPS.items():
        path.write_text(text)
        if not environment.simulate_file(TABLE, "--tag-map", path):
            refused_maps.append(name)
    return not refused_maps, f"expected refused_maps=[]; actual {refused_maps}"


run_check(check_tag_maps)
