package gateway

import "testing"

func TestEveryMethodHasItsRoles(t *testing.T) {
	for _, path := range procedures() {
		if _, listed := access[path]; !listed {
			t.Errorf("%s is not in the table in access.go: say who may call it", path)
		}
		if !roleAdmin.mayCall(path) {
			t.Errorf("admin may not call %s", path)
		}
	}
}
