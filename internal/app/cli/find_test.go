package cli

import "testing"

func TestANameIsFoundInAnyCase(t *testing.T) {
	for a, b := range map[string]string{"Οδυσσέας": "ΟΔΥΣΣΈΑΣ", "cafe\u0301": "CAFÉ", "Waſſer": "WASSER", "Straße": "STRAẞE", "µm": "ΜM"} {
		if loosely(a) != loosely(b) {
			t.Errorf("%s is not found as %s", a, b)
		}
	}
}
