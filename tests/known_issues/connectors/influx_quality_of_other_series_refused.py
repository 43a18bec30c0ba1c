"""An InfluxDB export with the quality 0 fails although another series has 192.

--control has the same rows in a long table.
"""

from connector_support import IS_CONTROL, run_check

HEADER = "time,device,tag,value" if IS_CONTROL else "_time,_measurement,_field,_value"
TABLE = f"""{HEADER},quality
2027-01-07T06:10:00Z,weld,current,7,192
2027-01-07T06:11:00Z,seal,flow,8,0
"""


def check_quality(environment):
    expected = environment.simulate_file(TABLE, "--quality-codes=opc-da")["digest"]
    result = environment.simulate_file(TABLE)
    assert not result or result["digest"] == expected
    return bool(result), f"expected is_accepted=True; actual {bool(result)}"


run_check(check_quality)
