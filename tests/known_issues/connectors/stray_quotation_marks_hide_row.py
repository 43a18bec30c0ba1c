"""Two stray quotation marks hide a row of a CSV file, without an error.

--control has the same files without quotation marks and footer.
"""

from connector_support import IS_CONTROL, run_check

TABLES = {
    "footer": """time,tag,value,note
2027-01-07T06:10:00Z,weld.current,1,"new
2027-01-07T06:11:00Z,seal.flow,2,
end"
""",
    "other_quoted_cell": """note,time,tag,value
"new,2027-01-07T06:10:00Z,weld.current,1
5",2027-01-07T06:11:00Z,"seal.flow",2
""",
    "shorter_row": """time,tag,value,note,user
2027-01-07T06:10:00Z,weld.current,1,new,"Miller
2027-01-07T06:11:00Z,seal.flow,2,5"
""",
}


def check_rows(environment):
    misread_tables = []
    for name, table in TABLES.items():
        unquoted_table = table.removesuffix('end"\n').replace('"', "")
        expected = environment.simulate_file(unquoted_table)["digest"]
        result = environment.simulate_file(unquoted_table if IS_CONTROL else table)
        if result and result["digest"] != expected:
            misread_tables.append(name)
    return not misread_tables, f"expected misread_tables=[]; actual {misread_tables}"


run_check(check_rows)
