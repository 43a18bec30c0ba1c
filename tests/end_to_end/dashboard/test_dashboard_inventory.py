"""Inventories and manual corrections in the dashboard."""

from end_to_end.plant.test_inventory import PLANT
from local_cluster import wait_until
from support.dashboard_support import SEARCH_FIELD

SELECT_FILE_SCRIPT = """
    const transfer = new DataTransfer();
    transfer.items.add(new File([arguments[0]], "stock.csv"));
    const input = document.querySelector(".correction input");
    input.files = transfer.files;
    input.dispatchEvent(new Event("change"));
"""


def test_forms_load_and_correct_bodies(start_cluster, browser):
    cluster = start_cluster(plant=PLANT, node_count=1)
    browser.open_page(cluster.url)
    browser.find_element(".correction summary").click()
    browser.run_script(SELECT_FILE_SCRIPT, "object,id\nstore,VIN1\nstore,VIN2\n")
    browser.click_control("Load inventory")
    browser.wait_for_text(".correction [role=status]", "Logged for")

    browser.enter_text(SEARCH_FIELD, "store\n")
    browser.wait_for_text("aside", "VIN2")
    browser.find_element(".correction summary").click()
    browser.enter_text(".correction input", "VIN3, VIN3\n")
    browser.wait_for_text(".correction", "repeats objects.store[0]")
    browser.enter_text(".correction input", "VIN3\n")
    browser.wait_for_text("aside", "VIN3")

    browser.enter_text(SEARCH_FIELD, "VIN3\n")
    browser.wait_for_text(".position", "At store")
    browser.find_element(".correction summary").click()
    browser.click_control("Remove body from the plant")
    browser.click_control("Confirm")
    browser.wait_for_text(".position", "withdrawn")


def test_correction_names_the_body_that_the_search_found(start_cluster, browser):
    cluster = start_cluster(plant=PLANT, node_count=1)
    browser.open_page(cluster.url)
    browser.enter_text(SEARCH_FIELD, "p2-0\n")
    browser.wait_for_text(".position", "At weld")
    browser.find_element(".correction summary").click()
    browser.click_control("Remove body from the plant")
    browser.wait_for_text(".correction", "Withdraw P2-0 from the live twin?")
    browser.click_control("Confirm")
    browser.wait_for_text(".position", "withdrawn")


def test_emptying_an_object_needs_a_confirmation(start_cluster, browser):
    cluster = start_cluster(plant=PLANT, node_count=1)
    browser.open_page(cluster.url)
    browser.enter_text(SEARCH_FIELD, "weld\n")
    browser.wait_for_text("aside", "P2-0")
    browser.find_element(".correction summary").click()
    browser.click_control("Set as empty")
    browser.click_control("Cancel")
    assert browser.count_elements(".correction [role=status]") == 0
    browser.click_control("Set as empty")
    assert cluster.get_json("/v1/summary")["parts"]["withdrawn"] == 0
    browser.click_control("Confirm")
    wait_until(lambda: cluster.get_json("/v1/summary")["parts"]["withdrawn"] == 1)


def open_contents_card(cluster, browser, name):
    browser.open_page(cluster.url)
    browser.enter_text(SEARCH_FIELD, f"{name}\n")
    browser.wait_for_text("aside", "Correct the contents")
    browser.find_element(".correction summary").click()


def test_list_without_an_id_is_refused(start_cluster, browser):
    cluster = start_cluster(plant=PLANT, node_count=1)
    open_contents_card(cluster, browser, "weld")
    browser.enter_text(".correction input", ",\n")
    browser.wait_for_text(".correction", "Enter at least one ID")
    assert browser.count_elements(".correction [role=status]") == 0


def test_contents_name_known_bodies_in_any_letter_case(start_cluster, browser):
    cluster = start_cluster(plant=PLANT, node_count=1)

    def list_ids(name):
        state = cluster.get_json(f"/v1/objects/{name}")["state"]
        return [x["id"] for x in state.get("parts", [])]

    body = {"objects": {"weld": ["VIN1"], "store": ["tag2"]}}
    assert cluster.send_until_decided("POST", "/v1/inventory", body).status == 200
    wait_until(lambda: list_ids("weld") == ["VIN1"])
    open_contents_card(cluster, browser, "store")
    browser.enter_text(".correction input", "new3, TAG2, vin1\n")
    wait_until(lambda: "new3" in list_ids("store") + list_ids("weld"))
    assert sorted(list_ids("store") + list_ids("weld")) == ["VIN1", "new3", "tag2"]
