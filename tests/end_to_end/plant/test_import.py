"""twinwarp import and twinwarp validate, on tables."""

import json
import shutil

from local_cluster import REPOSITORY, run_twinwarp, run_twinwarp_json

TABLES = REPOSITORY / "examples/tables"


def test_example_tables_make_a_plant_that_ships_bodies(tmp_path):
    run_twinwarp("import", TABLES, "--output", tmp_path / "plant.json")

    report = run_twinwarp_json("simulate", tmp_path / "plant.json", "--duration=8h")

    assert report["parts"]["shipped"] > 300
    assert run_twinwarp_json("validate", TABLES) == {"valid": True, "errors": []}


def test_errors_are_located_and_leave_the_output_unchanged(tmp_path):
    tables = shutil.copytree(TABLES, tmp_path / "tables")
    objects = (tables / "objects.csv").read_text()
    objects = objects.replace("52.5", "fast").replace("paint,painted", "paint,paintd")
    (tables / "objects.csv").write_text(objects)
    output = tmp_path / "plant.json"
    output.write_text("old")

    imported = run_twinwarp("import", tables, "--output", output, check=False)
    validated = run_twinwarp("validate", tables, "--json", check=False)

    assert imported.returncode == validated.returncode == 1
    assert output.read_text() == "old"
    assert 'objects.csv: row 4, column E (Cycle time (s)): "fast"' in imported.stderr
    errors = json.loads(validated.stdout)["errors"]
    assert [(e["row"], e["column"]) for e in errors] == [(4, "E"), (13, "D")]
